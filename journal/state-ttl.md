# State TTL

## What Flink does

`RowTimeDeduplicateKeepFirstRowFunction` gives a TTL only to the flag that a key has emitted. The timer writes it, and a read does not renew it. The `STATE_TTL` hint applies to joins and
group aggregates, and the setting also expires a temporal join by processing-time timers. So the billing job cannot be written in Flink SQL with a TTL, and Lockstep accepts the hint on a
deduplication.

## The clock

A stamp is the clock at the watermark that fires the timer, so it depends on the exact sequence of watermarks.

| Option | Verdict |
|---|---|
| Stamp with the row's event time | Needs no sequence, but no Flink run gives those rows. After a gap in the input, a key would expire before it has emitted. |
| A clock column beside each row's watermark | It says nothing about timers. |
| A column of the [chain's timeline](operator-chains.md) | Chosen. In append order, `StepMerger` adds a change for each tick. |

Only records move the tick. A step that ends without one, for an idle partition, is not in every plan of the native engine.

The operator tests each row's clock against its key's expiry time. Emission may lag, so the stage fires the due timers before any row whose clock is a whole TTL past the last applied entry.
A candidate that memory pressure has queued is hidden from later rows, so it keeps the clock of that moment, and the runs expire nothing beyond the least such clock.

## Wrong guess

The oracle's first recording in append order was unstable. Its source ran ahead of the deduplication, because it waited for the pipeline only in jobs with a join or a union.

## Bug 451: unquoted table names

The hint was parsed like table options, so `STATE_TTL(a = '1d')` became a syntax error in every SELECT, although release 0.3.0 skipped it and ran the job. A key may now be an identifier.
