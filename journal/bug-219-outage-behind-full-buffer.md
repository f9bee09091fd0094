# Bug 219: a reader whose buffer is full misses a Kafka outage, and retried records are dropped

Found by the tester of the connectors. Commits 256570b and 897b4eb have it too.

## How it showed

An open transaction on one partition holds a table with an idle timeout of 2 s, while records wait in another. The broker is then
unreachable for 10 s. Afterwards the job reads the waiting records, makes their partition idle, and drops as late an in-order record that
arrives 8 s after the outage. That happened in every run, with 150,000 or more waiting records at `--memory-limit 128MiB`, and with a million
at the default limit. With 100 waiting records the partition holds the watermark, and the record is kept.

## The promise

After an outage of the same leader a partition does not become idle for twice the outage, and only two other faults leave no trace
(docs/kafka.md, Idle partitions). An outage makes no record late (docs/equality.md, Watermark overrides).

## The cause

`FetchSession::SelectPartitions` calls `ExcludeTimeBefore` for a partition that has no room for a fetch, so that time never counts as an
outage, even if the lookups and the other fetches from that broker fail. By the code, the same holds for any other backlog or
backpressure, and a failover then counts as a handover, with a wait of 5 s instead of 2 minutes. `PrefetchState::AcceptResponse` likewise takes
a response with batches as proof that producers can write, also while the partition rejects writes. Those cases were not run.

## The fix

If idleness depends on a reader, its partition stays in the periodic fetches and the leader lookups while its buffer is full. It asks for
the log end offset, which returns no records, but the high watermark and any error. So outages, failovers and stalled replication are measured
as for any other partition. A batch from a backlog is no longer proof that producers can write: the high watermark must have risen or reached the log's end,
and the partition must not reject writes.

Rejected: counting the whole time with a full buffer as an outage, which would delay idleness after every backlog. And the table's
`OutageMonitor`, which would make the partitions of healthy brokers wait too.

The cost is a ListOffsets request and an empty fetch for each poll of a broker with such a partition, and a ListOffsets request every 200 ms while a backlog
without new records is read.

## The test

`test_outage_of_a_partition_with_a_full_buffer_makes_no_record_late` in `tests/integration/watermarks/test_unnoticed_outages.py`. It fails with commit 897b4eb.
`availability_history_test.cpp` covers the backlog of a partition that rejects writes.
