# Bug 695 (open): in watermark order, the last rows stay unprocessed although all partitions are idle

**Found by** the tester of the core. A deduplication by `PROCTIME()` had 21 of 30 rows after the traffic had ended.

**Cause.** An idle partition with a lower index advances to exactly the greatest watermark, and so precedes the rows that another partition has at that watermark. They take effect once a record raises it.

**Failed attempt.** Resolving the tie by 1 ms, as for an active partition with a full buffer, made a later record of that watermark late ([bug 736](bug-736-idle-tie-drops-a-record.md)). It is undone.
A fix needs an advance that changes a partition's order but not the table's watermark, which is a new kind of override.

**Test.** `test_rows_at_the_greatest_watermark_take_effect_once_all_partitions_are_idle` is expected to fail.
