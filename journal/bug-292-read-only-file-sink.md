# Bug 292: a file sink that is read-only on one follower for seconds fails the job

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** A sink's mount is read-only on one of two nodes for 4 s. The job fails with "cannot remove ...: Read-only file
system", and stays failed after the mount is writable again. So does a job on a single node. It continues if the remount leaves
the mount writable.

**Promise.** After any single failure of a node no operator is needed (CK11). While a sink is down, checkpoints continue (CK17).

**Cause.** `UnwritableVolumeError` is a `JobError`, and only `MountedStore` makes it transient (bug 170). A sink's store is not
wrapped in one.

**Test.** `test_job_continues_after_the_file_sink_was_read_only_on_a_follower` in `tests/integration/test_operating_limits.py`.
