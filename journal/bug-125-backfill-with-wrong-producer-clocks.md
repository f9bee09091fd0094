# Bug 125: With wrong producer clocks, a backfill keeps records that the live job dropped

Found with `tools.live_lateness`. It is open, and no rule that reads only the topic can close it.

## How it showed

A backlog without overrides kept about 3,000 of 116,000 records that the live job and both live Flink jobs dropped.

## Why there is no fix

The live rows depend on when each record arrived. With `CreateTime`, the log does not hold that time. One live job read two topics:

| Topic | Partition 0 | Partition 1 | Window of second 10 |
|---|---|---|---|
| X | Second 25, sent at T by a clock that is 6 s fast | Second 25 at T, second 15 at T + 2.5 s | 2 records |
| Y | Second 25, sent at T + 6 s by a correct clock | The same | 3 records |

The two topics had equal offsets, timestamps and values. A backfill gives both the same rows, so it differs from one live run.

The measured traffic has the same ambiguity throughout. A partition with timestamps t and t + 8 s, from a fast producer, looks like
one with t - 8 s and t, from a slow producer, 8 s later. A backlog follows the lower timestamps, which keeps the slow producer's
records. Following the higher ones would drop the correct records beside a fast producer, which is the worse error.

## What was removed

A transaction's marker has the broker's time, and now orders its records (bug 34). With transactions of 10 s and wrong producer
clocks, the backlog kept 532 of 59,626 records that both Flink jobs dropped. It now kept 0 and 1 in two runs, and had the live job's counts.

The remedies are `LogAppendTime`, or the live job's overrides.

## Test

`test_a_backfill_has_the_live_rows_if_a_producer_clock_is_fast` in `test_arrival_order.py`, which is expected to fail.

It has since become a [stated limit](bug-034-late-readable-records.md#stated-as-a-limit-together-with-bug-125), which a backfill reports.
