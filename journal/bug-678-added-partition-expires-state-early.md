# Bug 678: an added partition was found late unless a watermark rose

**Found by** the tester of the core. A regular join with a TTL of 3 s, over tables without a WATERMARK, matched 200 of 220 clicks while a topic gained partitions. After a resume during a broker's outage, it matched 206 of 350.

**Cause.** The leader listed a table's partitions only before a checkpoint that raised a watermark. Other checkpoints moved the order and the TTL clock past the new partition's records, which then took effect late.

**Fix.** `HasAdvancedAppendOrder` also requires the listing if the checkpoint has rows or a pass of a table in append order. The cut itself is no criterion: it can move after a restart without a response of the
brokers, so that an unreachable table would restart the job forever.

**Cost.** A metadata request for each such table and checkpoint, as tables with a watermark already had. A table that becomes unreachable just then delays the job's other queries by 10 s, once.

**Test.** `test_checkpoint_of_a_table_without_a_watermark_does_not_pass_a_new_partition`.
