# Bug 163: a node whose spill disk has failed stays a member, and the job restarts without end

Found by the tester of the core.

## How it showed

On one of three nodes every write to the spill file returns `EIO`, as on a dead local disk. A job whose state spills
restarts on all three nodes, meets the error again, and so on: "job 'job' will restart: cannot write the spill file".
After a minute and 25 attempts it was still at checkpoint 1, and neither failed nor finished. The warning names no node.
This showed in every run. With a working disk the job finishes with the right counts.

## The promise

After any single failure of a node, commits resume within 10 s and no operator is needed (CK11). An I/O error of the spill
file restarts the job (ME7), but that helps only if the error passes or the node is left out.

## The cause

`FileSpillDevice::ThrowFileError` (`src/common/spill_device.cpp`) makes `EIO` a `TransientError`, and
`JobCoordinator::HandleFailure` retries with the same view. `Leader::HandleReport` excludes a node only for
`STORE_UNAVAILABLE`, and nothing counts the attempts that one node has ended.

## The fix

An I/O error or a wrong checksum of the spill file is a `SpillDiskError`, and so is `EROFS` once the file is open. The first
restarts the job as before. At the second within 30 minutes the node goes into standby, and a leader resigns. The only member
of a view keeps retrying.

The standby ends by time alone, after 20 s and twice as long after each relapse, up to about 20 minutes. A probe of the disk was
rejected, because the page cache would answer it. Each return of a node whose disk is still broken costs two restarts.

## The test

`tests/integration/node_health/test_failed_spill_disk.py`.
It fails at commit 897b4eb.
