# Bug 292: a file sink that is read-only on one follower for seconds fails the job

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** A sink's mount is read-only on one of two nodes for 4 s. The job fails with "cannot remove ...: Read-only file
system", and stays failed after the mount is writable again. So does a job on a single node. It continues if the remount leaves
the mount writable.

**Promise.** After any single failure of a node no operator is needed (CK11). While a sink is down, checkpoints continue (CK17).

**Cause.** `UnwritableVolumeError` is a `JobError`, and only `MountedStore` makes it transient (bug 170). A sink's store is not
wrapped in one.

**Fix.** A directory sink writes through `VolumeMonitor`, which makes the error transient. The sink is then down: output waits in the store, and the
status has the error. Retries alone would leave the output waiting for a node whose mount stays read-only. So the monitor is also the sink's `ServerMonitor`,
and the node goes into standby if others can write a temporary file in the directory. An unconditional standby, as for the spill disk, was rejected:
a volume that is read-only everywhere would move all jobs to one node.

**Cost.** At first, a new sink that was read-only no longer failed its job at once; see bug 340. The `EIO` path has no test.

**Test.** `tests/integration/file_sinks/test_read_only_sink.py`. All its cases fail at commit 6cdd2df.
