# Bug 34: Records that became readable late took effect at their old timestamps

Found with `tools.live_lateness`, and reduced to nine records by the tester of the known limitations. It is fixed for transactions,
and for the outages and delays that a running process sees.

## How it showed

A record in an open transaction, or for a paused broker, holds live Flink's watermark until it is readable. Lockstep waited for it
and then ordered it by its Kafka timestamp, so the watermark rose before stragglers that Flink had kept.

## Fix

`RaiseClockToReadableTime` raises the partition's clock to the time at which a record became readable, if that is more than
`scan.order.max-append-delay` after its timestamp. It records a `raise_clock`, so stored jobs replay as before.

| Source of that time | Covers |
|---|---|
| `TransactionMarkers`: the timestamp of the commit or abort marker, if it has been fetched | Live jobs, recoveries and backfills alike |
| `ReadDelayTimer`: how long the reader stood at an open transaction or had no confirmation | Markers beyond the fetch or behind another transaction; pauses and failovers |
| `BrokerOutages`: the period in which calls to the leader kept failing | Outages that restart the job, and a process that starts during one |

## Failed attempts

- With the timer alone, a broker restart still cost 138 stragglers. The job had restarted after 10 s of the outage, and lost its timers.
- With raised clocks alone, a transaction's last step did not end while the next transaction was open, which stalled
  `test_overlapping_transactions_do_not_hold_readable_records`. An open transaction now lets steps end. That test expected three of
  the four windows that its readable records close, and now expects all four.
- The timer first counted the time for which the fetch session suspends a healthy partition, because a lookup hangs on the paused
  broker. The straggler then took effect late too, and was dropped.

## Measurements

`python3 -m tools.live_lateness --seeds 9301 --seconds 90`, about 58,000 compared records, one run each, at a load average of about 100
on 32 cores. The cells are the records that Lockstep drops and both Flink jobs keep, before and after. The last two changes above came
after these runs.

| Variant | Job | Stragglers | Sparse partitions | Wrong device clocks | Wrong producer clocks |
|---|---|---|---|---|---|
| 10 s transactions | Live | 167, 0 | 82, 0 | 182, 0 | 1026, 57 |
|  | Killed every 25 s | 167, 0 | 82, 0 | 182, 0 | 1037, 57 |
|  | Backlog | 167, 0 | 82, 0 | 182, 0 | 140, 57 |
| Broker restart | Live | 100, 4 | 1, 3 | 78, 5 | 213, 16 |
|  | Killed every 25 s | 100, 129 | 1, 34 | 78, 104 | 213, 51 |
|  | Backlog | 100, 129 | 12, 34 | 78, 104 | 74, 115 |
| No fault | Live | 2, 18 | 0, 0 | 5, 27 | 16, 133 |

The producer's greatest latency was 16.9 and 20.9 s in the two restarts, and 1.0 and 2.7 s in the two runs without a fault.

Since the load differed between those runs, seed 9302 ran the final code beside the earlier commit on the same topics. The earlier commit
took the role of the killed job.

| Variant | Stragglers | Sparse partitions | Wrong device clocks | Wrong producer clocks |
|---|---|---|---|---|
| No fault | 1, 1 | 0, 0 | 3, 3 | 16, 16 |
| 10 s transactions | 212, 0 | 43, 0 | 154, 0 | 1320, 412 |
| Broker restart | 83, 1 | 21, 0 | 75, 1 | 533, 15 |

## Cost

A backfill without overrides now differs from the live job after an outage, and after a transaction whose marker it does not fetch
together with the first record. A node that alone loses a broker orders the records of that time as after an outage. That keeps more
stragglers, but can drop one that the other partitions have passed meanwhile.

## Records that a producer delays

A stalled producer or an overloaded broker delays records while fetches are answered. The wall clock cannot tell that from a slow producer clock, but
the partition's own timestamps can. `ProducerClock` extrapolates the producers' clock from the least lag so far. If that clock was over
`scan.order.max-append-delay` past both a record's timestamp and the partition's clock when the partition was last caught up, the record was delayed, and
the clock is raised. So a partition gets at most about one such override each second. Timestamps older than `scan.watermark.producer-retry-timeout` are not
send times, and a lag that lasts longer is a change of the clock.

A transaction whose first record had a fast clock was not raised at all: both `TransactionMarkers` and the buffer judged the batch by that timestamp.

Seed 9401 ran beside commit 6cdd2df on the same topics, at a load average of about 60, before the change to `TransactionMarkers`. The cells are as above.

| Variant | Stragglers | Sparse partitions | Wrong device clocks | Wrong producer clocks | Overrides |
|---|---|---|---|---|---|
| No fault; the greatest producer latency was 2.3 s | 23, 15 | 7, 6 | 19, 13 | 98, 18 | 3071, 3305 |
| 10 s transactions | 0, 0 | 0, 0 | 0, 0 | 12, 12 | 1540, 1538 |

With wrong producer clocks, the two Flink jobs disagreed on 147 and 73 records. Without a fault, the records that only Lockstep kept there rose from 13 to 33.

## What remains

A process that reads delayed records as a backlog, because it was not running or not caught up when they arrived. The log is then that of a run without
the delay, so no rule can tell them apart ([bug 125](bug-125-backfill-with-wrong-producer-clocks.md)). A delay below `scan.order.max-append-delay`
is left uncorrected, so that a backfill equals the live job.

## Tests

`test_arrival_order.py` has an open transaction with a backfill, a hidden marker, a paused broker and a start during an outage. All
four failed before the first fix. `test_records_that_a_producer_delays_take_effect_together` and
`test_a_transaction_takes_effect_at_its_commit_although_its_first_timestamp_is_wrong` fail with 6cdd2df.
`test_delayed_records_take_effect_together_in_a_backlog` shows what remains, and is expected to fail.

## Stated as a limit, together with bug 125

No rule recovers the arrival times. What can be decided is whether they matter: without idleness, a table's watermark is never above a partition's, so a record ahead of its own
partition's watermark is late in no order. `AmbiguousBacklogDetector` reports the first other record in a backlog of `CreateTime` batches.

| Option | Outcome |
|---|---|
| Warn at admission about every topic with `CreateTime` | Not built. That is Kafka's default, so nearly every job would warn. It needs DescribeConfigs, and the setting says nothing of older batches. |
| Warn when timestamps decrease | Not built. The examples of both bugs have rising timestamps. |
| Fail by default | Not built. Every recovery of a job with stragglers reads a backlog, so none would survive a crash. |
| Warn at the first straggler of a backlog, and fail on request | Chosen. `scan.order.ambiguous-backlog` is meant for backfills that must equal a live job. |

It compares the chunk's summaries, visits rows only if those allow a straggler, and stops after the first warning. Its cost was not measured. A value that `scan.watermark.max-lead` ignores still counts here,
so it can cause a warning that was not needed.

The two expected failures now assert the report, and that `LogAppendTime` and the live job's overrides give the rows that they demanded.

## After the fixes of bugs 507 to 509

| Cause of a difference between a live job and a backlog | State |
|---|---|
| A transaction's commit time | Removed by [bug 507](bug-507-transaction-commit-times.md), unless its `CreateTime` is over an hour older than its marker |
| A quota, or a start during an outage, taken for a delay | Removed by [bug 508](bug-508-false-outages.md) |
| A minority of wrong node clocks | Removed by bugs [509](bug-509-one-fast-clock.md) and [664](bug-664-fast-clock-of-two.md) |
| Anything with `LogAppendTime` | Removed; `simulate --kind timing` compares it with the log alone |
| With `CreateTime`: a producer's delay, a broker's outage or a wrong producer clock, while no node was caught up | Remains |

Both expected failures still fail, and `tools.live_lateness` was not run again. The last row has no fix that keeps live Flink's rows: two histories with different live rows leave the same log
([bug 125](bug-125-backfill-with-wrong-producer-clocks.md)). A live job could ignore what it observes, and would then equal its backlog, but it would drop the stragglers that the first table above shows it to keep.
