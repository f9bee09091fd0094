# Bug 739: in watermark order, one late record after a gap refuses a successor

Found by the tester of the fixes of upgrades and verdicts. The fix of [bug 679](bug-679-successor-after-future-record.md) caused it.

**How it showed.** A partition's event time jumped from 55 s to 65 s, over a boundary at 60 s. One record of 30 s, 55 rows later, refused the successor at every attempt, although a job drops it as late.

**Cause.** `PassageTracker` took any straggler among the 16,384 rows after a jump for its refutation. A job needs 8 of 16 consecutive rows.

**Fix.** The tracker applies that rule once 16 rows support the jump. An unread straggler is reported if the jump has less support, is refuted by later rows, or if the partition's last row is behind it.

**Cost.** A straggler among the first 16 rows after the jump still refuses the successor, because a live job may have deferred the jump and kept that record. The rule is also applied to a single partition, where a job has none.

**Test.** `test_only_a_refuted_jump_keeps_a_straggler_from_being_late` in `test_successor_starts.py`.
