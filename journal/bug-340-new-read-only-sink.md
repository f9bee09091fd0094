# Bug 340: a new sink on a read-only volume no longer fails its submission

Found by the tester of the cluster's fixes. It is a regression of the fix of bug 292. Commit 6cdd2df does not have it; 256570b was not run.

**How it showed.** A sink's path is on a volume that was never writable. `submit` waits for 10 s, prints a warning and "is running", and exits with 0.
With 6cdd2df it exits with 3 in under a second. If an edit adds that sink, no query runs, and the job stays `running`, since the timeout of 60 s applies only to a first start.

**Promise.** The exit status is 0 for success, and 3 for a failure at run time (CK6).

**Cause.** `VolumeMonitor::RunWrite` makes `EROFS` transient also for the first claim of a sink.

**Fix.** `FileSink::Claim` makes the error fatal again if no checkpoint has the sink. Sinks that the job has claimed before still wait.

**Cost.** As at 6cdd2df, a new sink fails the job even if it is read-only only on the leader, or only briefly.

**Test.** It failed before the fix: `test_submission_with_a_new_sink_on_a_read_only_volume_fails` in `tests/integration/node_health/test_fault_attribution.py`.
