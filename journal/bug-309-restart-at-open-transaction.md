# Bug 309: after a restart, an open transaction holds a deferred watermark again

Found by the tester of upgrades and connectors. It is the rest of bug 247. Commit 6cdd2df has it, and 256570b does not.

**How it showed.** A topic is read in watermark order with `read_committed`. One partition has seconds 0 and 100 and then an open
transaction. The job follows the other partition to second 44, and is stopped or killed. After the resume it emits no further window,
although the other partition reaches second 124; the longest wait was 120 s. The commit of the transaction ends the stall, and the rows are
right. There is none without the restart or without the transaction.

**Promise.** A partition with a deferred value follows the least watermark of the others (`docs/equality.md`, Timestamp outliers).

**Cause.** The reader's first read precedes the first fetch response, and is pending. So is a read at an open transaction, and the session signalled
only a change of that status. With no record before the transaction, the partition never read again, and never learned where it stood.

**Fix.** The session also signals a reader that has reached an open transaction since its last read. That costs one read.

**Test.** `test_a_deferred_watermark_follows_the_others_after_a_restart_at_an_open_transaction` in
`tests/integration/watermarks/test_input_decisions.py`. The test of bug 247 is its control.
It fails without the fix.
