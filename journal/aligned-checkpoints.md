# Checkpoints that follow the windows

## Problem

Output is published at checkpoints, and a timer started those at an arbitrary phase of the windows. With an interval of 10 s, Vireo's
fixed windows waited 8 to 11 s in the median, although snapshot, store and transaction take about 0.1 s.

## Options

| Question | Option | Decision |
|---|---|---|
| Who detects the boundary | The leader, from the watermarks in its metrics | Not built: they are sampled, and say nothing about owed results. |
| | Node 0, from a flag in the epoch reports | **Chosen.** The leader still starts every checkpoint. |
| When the firing has ended | Short epochs until a report says so | Not built: several more epochs for each checkpoint. |
| | A node holds its report until it has finished the boundary's epoch | **Chosen.** A node otherwise reports just after the plan, so its flags are an epoch old. |
| The average interval | Admit a boundary within half an interval of the timer | Rejected on paper: at one phase, jitter would miss every second boundary. |
| | A token bucket of two intervals | Built, and [removed](#the-timer-waited-too-long) |

The bucket's first version had no hysteresis. Once a recovery's checkpoints had emptied it, the timer took the token of each refused boundary, so it stayed
empty, and jitter refused up to 35 of 1,000 boundaries in the unit test. With hysteresis it still refused 7, so requested checkpoints now take no token.

## Idle partitions

A step waits 1 s for the records of a quiet partition, also of an idle one. Passing it sooner fires windows without a record that is on its way, so
no variant keeps the same records on time. It is therefore the option `scan.order.idle-partitions`. An earlier patch raised the partition past the latest tick.
Each of its records would then advance the table's clock by a tick, so the raise stops at that tick's start, and does not count toward a shift of timestamps.

## Results

Vireo from Kafka to Kafka at 50,000 events per second on 3 nodes, with an idle timeout of 1 s. One run of 70 s each, side by side on a 32-core machine at a
load of about 100, output unchecked. Median / p99 in seconds, from a window's end plus the watermark delay; a run has only 7 multiples of 10 s.

| Interval | Windows | Timer | Aligned | Aligned, with `pass` |
|---|---|---|---|---|
| 10 s | Those that end at a multiple of 10 s | 8.9 / 9.1 | 2.5 / 3.6 | 2.1 / 3.8 |
| | All fixed ones | 8.8 / 11.9 | 3.5 / 11.6 | 3.4 / 11.8 |
| | All | 7.0 / 12.3 | 6.6 / 12.8 | 6.1 / 12.9 |
| 1 s | All | 2.5 / 6.2 | 2.5 / 5.0 | 1.6 / 3.5 |

The timer's figures depend on its phase. The checkpoint rates were equal within 4%. An earlier run at a load of 175 gave 8.2 / 28.6 and 2.7 / 13.7 in the first row; that tail was not traced.

The target of 2 s is missed. The watermark is itself 1.8 s old when its marker appears: 1 s of append delay, a tick, a fetch and three epochs. The tail is
probably the sparse partitions, each of whose records holds the watermark for another idle timeout; an earlier run without them had a p99 of 0.7 s.

## The timer waited too long

The main job's p99 commit delay rose from 13.8 to 16.0 s (three runs each at 2 million events per second), and a checkpoint followed a broker's kill after 13.0 s.
To keep the average rate, the timer waited 1.5 intervals for a late boundary, and with it every result that had already fired. Only a pure timer has both a maximum and an average of one interval.

The timer now waits 300 ms, and the token bucket is gone. A late boundary costs a second checkpoint: at most 1.5 per interval with the unit test's jitter of 3 s. One checked run on an idle
32-core AMD EPYC then had a p99 of 12.8 s and an hourly flush of 2.6 s. With checkpoints every second, one unchecked run had 4.6 s.

## Steps waited twice

Those runs logged the warning about a backlog with `CreateTime`. While a step waits for a quiet partition, the busy ones fill the buffer and are never read to their end.
The first fix exempted records that the log had within the append delay. The warning remained, because only reads sampled the end offsets, and nothing was read during the wait.
So the records of that second seemed to have just arrived, and steps waited for the append delay again. The fetch session now dates each end offset, also while its buffer is full.

`test_records_that_arrive_while_the_buffer_is_full_are_no_backlog` fails without that. Its effect on the delay is not measured: in both runs of the main job with it, the machine was
so loaded that the producer was 1.6 and 20 s late. They had a p99 of 4.8 and 28 s, against 3.7 and 13.6 s without it at a lower load, and logged the warning.

## What still exceeds the targets

A session that closes just after a checkpoint waits for the interval, the append delay of 1 s and the epochs, so a p99 of 11 s needs a shorter interval or `pass`.
By the code, an idle partition becomes active at the open step as soon as its record is read, about 1.3 s before that record's own step, and holds the watermark until the record has taken effect.
A window that closes just before then waits about 3.3 s. Activating the partition at its record's step, as Flink does, would remove that. It was not built, because it changes which records are late.

## Not built

Queued checkpoints do not share a Kafka transaction. A transaction's record, and the repair of a partial commit, describe positions within one
checkpoint's unit, so both need a list of units first.
