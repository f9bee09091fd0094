# Bug 254: a spill disk that becomes read-only before a node's first spill fails the job

Found by the tester of the cluster's fixes. It is the rest of bug 163. Commit 897b4eb has it too; 256570b was not run.

**How it showed.** The spill directory of one of three running nodes was remounted read-only, as a file system is after an I/O error. At that node's first spill the job failed with
"cannot create the spill file ...: Read-only file system". The error names no node. If the writes to an open spill file fail instead, the job finishes on the other nodes.

**Promise.** A node whose spill disk fails goes into standby (`docs/operations.md`, Failures), and no single failure of a node needs an operator (CK11).

**Cause.** `FileSpillDevice::ThrowFileError` makes `EROFS` a `SpillDiskError` only if the file is open, but the file is created at the first spill, which can be days after the start.
A node that is restarted on such a disk has no open file either.

**Fix.** The device records at the node's start whether its file system is read-only. If it was not, `EROFS` is a `SpillDiskError`, also at the creation
of the file or its directory. A node that starts on a read-only directory still fails the job at its first spill. That is usually a configuration
error of all nodes, and treating it as a disk failure would restart the job without end.

**Test.** The case `read_only_follower` in `tests/integration/node_health/test_failed_spill_disk.py`.
It was an expected failure before the fix.
