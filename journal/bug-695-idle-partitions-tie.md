# Bug 695: in watermark order, the last rows stayed unprocessed although all partitions were idle

**Found by** the tester of the core. A deduplication by `PROCTIME()` had 21 of 30 rows after the traffic had ended.

**Cause.** An idle partition with a lower index advanced to exactly the greatest watermark, and so preceded the rows that another partition had at that watermark. The tie was resolved only for an active partition with a full buffer.

**Fix.** The rows of an idle partition at the cut resolve it too, and also if no partition is active. The watermark then rises by 1 ms, as in the other tie.

**Test.** `test_rows_at_the_greatest_watermark_take_effect_once_all_partitions_are_idle`.
