# Bug 151: an I/O error of a directory store on one follower fails the job

Found by the tester of the core.

## How it showed

The mount of a directory store breaks on one follower, so that its file operations return an error. The job fails with
"cannot remove .../.lockstep-temporary-...: Transport endpoint is not connected". The leader excludes the follower a moment
later, but the job stays failed until an operator submits it again.

This showed with a FUSE mount whose daemon had ended (`ENOTCONN`), and with a path below a regular file (`ENOTDIR`). It
needs the follower to use the store before its next probe, which runs once a second. So it is nearly certain with
frequent checkpoints, and less likely with rare ones. Without the fault the job keeps running.

## The promise

A node that loses the store is excluded within about 3.5 s (CL10), and commits resume without an operator after any single
failure of a node (CK11).

## The cause

`ThrowFileError` (`src/store/file_system.cpp`) makes every error but seven a `JobError`, including `EIO`, `ENOTCONN` and
`EROFS`. The follower reports it as a fatal failure of the attempt. `Leader::HandleReport` (`src/cluster/leader.cpp`)
excludes a follower only for `STORE_UNAVAILABLE`, which `StoreProbe` reports for any error, but too late.

## The fix

That of bug 134: after an error, the node reads the store's id, and treats the store as unavailable if that fails too.
An error with a readable id, such as a full disk, still fails the job.

## The test

`test_job_continues_without_a_follower_whose_store_requests_fail` in `tests/integration/node_health/test_lost_store_mount.py`.
