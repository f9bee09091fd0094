# Bug 736: the tie between idle partitions raised the watermark past every record

**Found by** the third tester of the timing fixes. It was a regression of the fix of [bug 695](bug-695-idle-partitions-tie.md), and is in no release.
In watermark order, a record with the same event time as the last ones was dropped as late after a silence.

**Cause.** The millisecond that resolved the tie also decided lateness.

**Fix.** That fix is undone, since bug 695 only delays rows.

**Test.** `test_idle_partitions_do_not_pass_the_greatest_watermark`.
