# Bug 170: a directory store that becomes read-only on one follower fails the jobs

Found by the tester of the control plane's fixes.

## How it showed

The mount of a directory store becomes read-only on one follower, as a file system does after an I/O error. The job
fails with "Read-only file system" and waits for an operator, although the leader's mount is intact. It shows in every
run, also with release 256570b. The job continues if the remount leaves the mount writable.

## The promise

A node that loses the store is excluded (CL10), and after any single failure of a node no operator is needed (CK11).

## The cause

The fix of bug 151 is incomplete. `MountedStore::RunCall` (`src/checkpoint/mounted_store.cpp`) makes an error transient
only if the file `store-id` is unreadable too. That read succeeds on a read-only mount, so the error of the write
remains a `JobError`.

## The fix

`EROFS`, and `EIO` while a temporary file is written, are an `UnwritableVolumeError`, which `MountedStore` makes transient. The
follower is then excluded like one that has lost the store, and a leader gives up. `EIO` of a directory's sync remains fatal,
since a second sync can succeed without having written anything. The `EIO` path has no test.

The cost: each readmission of the node restarts the jobs twice, at intervals that double up to 5 minutes. A store that becomes
read-only on all nodes now stalls the jobs with warnings until it is writable. A file sink on a read-only mount still fails its job.

## The test

`test_job_continues_without_a_follower_whose_store_has_become_read_only` in
`tests/integration/cluster/test_control_plane_faults.py`.
It fails at commit 897b4eb.
