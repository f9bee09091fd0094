# Bug 213: an idle partition stays idle through an outage of under 3 s, and retried records are dropped

Found by the tester of the connectors. Commits 256570b and 897b4eb have it too.

## How it showed

A topic on three brokers has a busy partition and an idle one. The connections to the idle partition's leader are closed for
1.7 to 2.4 s, those of Lockstep and of the producer alike. A Java producer with the default backoff sends one record at the start of each
outage, and gets its acknowledgement up to 0.8 s after the end. With a watermark delay of 0.5 s and windows of 0.2 s, 6 of 7 such records
were dropped as late. The record was kept without an outage (2 of 2), and with an outage of 4.5 s.

## The promise

An unreadable partition becomes active again, and stays so while producers may retry, so an outage makes no record late
(docs/equality.md, Watermark overrides). docs/kafka.md names the threshold, but not the loss below it.

## The cause

`IdlenessTimer::RecordRead` sets `retry_deadline_` after any outage of 1 s or more, but the deadline only keeps an active partition from
becoming idle. An idle one becomes active only through `has_past_outage_`, which needs a failover or an outage above
`GetUnreachableTimeout`. The first confirmation after a shorter outage raises the partition's clock, the steps of the outage end, and the
other partitions raise the watermark while the producer still backs off. [Bug 209](bug-209-idle-partition-rejects-writes.md) had the
same threshold for a partition that rejects writes.

## The fix

Every event that starts a wait for producers also ends idleness: any outage, a new leader, and a restart from a checkpoint with a
remaining wait, which may precede the step that made the partition active. The read that reports the outage is the one that raises the
clock, so no step ends between them. The silence is kept, so the partition is idle again as soon as the wait has passed.

The cost is that a stall of 1 s now holds the watermark of a table with an idle partition for 2 s, and a planned change of leader for 5 s.
Each records two more overrides for each idle partition. An interruption of less than 1 s is still no outage.

## The test

`test_brief_outage_of_an_idle_partition_makes_no_record_late` in `tests/integration/watermarks/test_unnoticed_outages.py`. It fails with commit 897b4eb.
