# Bug 252: nothing commits while only the store's writes are slow

Found by the tester of the cluster's fixes. It is the rest of bug 152, so 897b4eb has it too, and 256570b has the same timeout.

**How it showed.** A proxy delayed every PUT of three nodes by 3 s, as a server with a slow disk does. Reads and listings were fast, and no request failed.
In 75 s ten leaders logged "giving up leadership: the store does not complete its writes", and nothing was committed. At 2.5 s seven gave up, and the
first commit came after 66 s. At 2 s none gave up, and commits were 7 s apart.

**Promise.** A slow store only delays commits, and the timeouts grow once a write to the log takes 0.75 s (`docs/operations.md`, Failures; ST5).

**Cause.** `Election::StartTerm` estimates `append_delay_ms` from its last poll, which only reads. It does not use the duration of the append that starts
the term. The new leader's first append thus has the fixed 2.25 s, and `LogWriter::FinishAppend`, which would raise it, never runs.

**Fix.** The new leader also takes the duration of the append that started its term into `append_delay_ms`.

**Test.** `test_job_commits_while_only_writes_are_slow` in `tests/integration/node_health/test_store_latency.py`.
It was an expected failure before the fix.
