# Bug 300: SIGUSR1 to a node stops every job, also those submitted later

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** After SIGUSR1 to a `lockstep node`, as scripts for log rotation often send, the running job stops. Each later
`submit` prints "is running" and exits with 0, and the job stops within a second. A follower has the same effect. The log names no
cause.

**Promise.** `submit` resumes a stopped job (CL6). The manual gives SIGUSR1 no meaning.

**Cause.** `NodeProcess` handles the signal by which `run` stops its children also in a node that is not part of a run.
`Node::is_stopping_jobs_` is never reset, so the node repeats its request at every tick.

**Test.** `test_sigusr1_to_a_node_does_not_stop_later_submissions` in `tests/integration/memory/test_operating_limits.py`.

**Fix.** Every node ignores SIGUSR1, which also stopped a `run`. The parent of a run now stops its children with SIGRTMIN, which only they
heed. They exit with their job, so the flag needs no reset. `test_sigusr1_does_not_stop_a_run` covers runs; both tests failed before.
