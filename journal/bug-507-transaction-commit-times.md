# Bug 507: a backlog ignored the commit time of a large transaction

Found by the tester of the input. With a commit every 10 s, a live job counted 58,960 of 59,400 records, and a killed job and a backfill 58,030.

**Cause.** `TransactionMarkers` knew only the markers in the prefetch buffer. A live job fell back on a timer, and a backlog on nothing, so the rows depended on the fetch boundaries and the memory limit.

**Invariant.** A record is readable at the latest marker of the transactions that began at or before it.

## Fix

- `PrefetchState` holds a fetch until each of its transactional batches has a marker. If the reader's own fetches cannot reach that, a scan runs ahead and keeps only the markers.
  It reads uncommitted, because a marker can lie behind the start of a transaction that is still open, and it ignores a bounded end.
- The resume token carries the latest marker so far. Without it, the records behind an aborted transaction lost their delay in a crash.
- The transaction half of `ReadDelayTimer` is deleted, so that a live job and a backlog have one source for that time.

The scan ends without a marker at the high watermark of the batch's response (compaction has removed it), an hour of the brokers' time after a batch with `CreateTime`, at a damaged batch, or after 30 s of empty responses.

| Option, on paper | Why not |
|---|---|
| Buffer or spill the records up to the marker | A transaction has no size limit. |
| Ask the transaction coordinator | It keeps only each producer's last transaction. |

## Cost

The part of a transaction beyond the prefetch buffer is fetched twice, and its first record waits for the scan. The throughput of such a topic was not measured.
A transaction whose producer's timestamps are over an hour older than its marker is no longer delayed in a live job either. A transaction that began before the job's start offset is unknown.

## Two remainders, found by reading

| Trigger | Cause | Fix |
|---|---|---|
| A transaction of over an hour lost its commit time. | The limit, which tells history from a delay, also applied to a broker's timestamps. | It applies only to a producer's. |
| The scan got OFFSET_OUT_OF_RANGE, which tiered storage or a replaced leader can answer for a while. | It gave up, and released the held records without their time. | The held fetches are discarded and repeated. If their records have expired, the reader reports that as for any others. |

With `CreateTime`, a transaction that was open for hours has the same log as history that was loaded in one. Its commit time would stop the TTL clock in such a history, and make that of a stored job jump, so that case stays
with [bug 34](bug-034-late-readable-records.md). The random logs of `TransactionMarkersTest` now have both triggers; neither was tried on a broker.

## Tests

`TransactionMarkersTest` compares random logs, budgets, fetch sizes, bounded ends and restarts with the invariant. `test_a_backfill_finds_the_marker_of_a_transaction` uses a broker.
