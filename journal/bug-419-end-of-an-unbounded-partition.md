# Bug 419: the end of an unbounded partition overtakes its order key

**Found by** the simulator, on a deduplication over an outer interval join: 4 of 1,500 schedules with faults lacked one row, and none of 1,500 without faults.
The first guess was a restore that lost a row. A trace of the join's watermarks showed that the end of a partition arrived after a row with a greater order key.
The join then saw one more watermark than the reference, and the deduplication dropped its padded row as late.

**Cause.** In watermark order a partition ends with the order key of its last row. A bounded partition holds the cut there until its next read. An unbounded one cannot,
because that read may never come. The simulator's live topics end, and in the product so does a partition of a deleted topic.

**Options.** Making the simulator's topics announce their end with the last row would hide the case. Instead the end of an unbounded partition records an `advance`
that raises nothing. Both engines already treat that as a step before which the partition does not end, so no new kind of override is needed.

**Tests.** `PartitionEndTest` in `tests/runtime`, and `simulation_trailing_rows`. It was not reproduced with a deleted Kafka topic.
