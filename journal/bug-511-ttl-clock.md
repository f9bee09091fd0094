# Bugs 511, 512, 513 and 503: the clock of a plain table, and of a state TTL

The tester of public reports found 511 and 512, the tester of edits 513, and the testers of billing and of the input 503.

| Bug | How it showed | Cause |
|---|---|---|
| 511 | With any TTL, a join of a topic and a file or `jdbc` table gave 0 of 100 rows. Keys of records without a timestamp expired at once. | The tick of `kMinClock` counted as a time, so the first real tick was 8,900 years later. |
| 512 | Such a table with a WATERMARK lost every row whose event time was older than the TTL. | A plain table's clock was its watermark. |
| 503 | Two future-dated rows in it stalled the topics until their date. | The same: the topics were passed to that clock. |
| 513 | A change of `scan.order` expired all state. | The clock switched from event times to append timestamps. |

The reference engine and the Flink oracle had the same rules, so `verify` passed. The recorded case `regular_join_ttl_append_order` even has an empty sink for that reason.

## Fix

**Invariant:** a row is stamped with the time at which a live Flink job would have read it, and an operator's clock never changes its meaning.

- A plain table has no clock in append order (`TableClockRule`). A live job reads it at its start, so its rows precede those with append timestamps.
- `TtlClock` counts from an operator's first append timestamp. Earlier rows need no special stamp, because the clock is 0 until then.
- An operator that has a watermark when its tables enter append order keeps the watermark as its clock.

| Option | Decision |
|---|---|
| Keep the plain table's ticks for the order, and leave them out of the TTL clock | Rejected on paper. A future-dated row would still wait for its date, and a topic's rows would expire before it met them. |
| Treat the clock as infinite until the first timestamp | Rejected on paper. The deduplication stores expiry times, also in spilled runs, and has no place for "not yet known". |
| At a change of order, continue from the watermark with the timestamps' differences | Rejected on paper. It loses the time between the last record in one order and the first in the other. |

## Stored jobs

`TableProgress::legacy_clock` records where the new rule starts: at the tick after the cut of the last checkpoint of release 0.4.0. It is exported as the override
`end_legacy_clock`, which both engines and the oracle replay. The two recorded cases that depend on the old rule now have that override, and their results are unchanged.

No stamp is rewritten. If a stored clock came from a plain table or from no timestamp, it continues from the next append timestamp, which shifts all stamps at once. That also restarts
a clock that a future-dated row had moved. A stored pass in the future is dropped at the first epoch, and `reset_passes` records that.

What has expired is lost. If the topic already had a record, a plain table's surviving rows keep their event times as stamps, because the checkpoint lacks the topic's first timestamp.

## Cost

A large plain file is now read before an archive or a topic's backlog, instead of in step with it. An interval join of the two holds the whole file, and may spill; watermark order avoids that.
The two engines share `TtlClock`, so only the Flink cases check it independently. The oracle has its own, for each task, which also no longer goes back after `pass_table` (bug 603).

## Tests

`test_ttl_clock.py`, `test_legacy_ttl_clock.py` with stores of release 0.4.0, and the cases `regular_join_ttl_plain_table` and `append_order_plain_files_first`.
