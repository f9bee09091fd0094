# Bug 228: a stop gives up on a sink that is catching up

Found by the tester of the promises. Commit 8c62d9d0 has it, and its cause is unchanged since 897b4eb. In 256570b every stop ended after 30 s.

**How it showed.** A stop on 34 nodes with an ordered upsert sink exited with 3 after 30 s. To reproduce it, a Kafka sink was down for 18
checkpoints with output, and then committed one of them every 2 s. A stop again exited with 3 after 30 s. With 10 checkpoints it was clean.
No row is lost.

**Promise.** A stop gives up only after 30 s without progress, or after 10 minutes (`docs/operations.md`).

**Cause.** `JobCoordinator::HasProgressedSince` compares the published checkpoint with the one that was saved at the start of the period,
instead of the one that was published then. A sink that is still behind the saved one counts as stalled.

**Fix.** Any rise of the published checkpoint is progress. It is the highest of all attempts, so restarts do not count. With fixed
periods, a rise early in one would delay giving up to 60 s. Progress is therefore checked every second, and the 30 s start at the last one.

**Test.** `tests/integration/cluster/test_stop_with_backlog.py`. It fails at commit 897b4eb.
