# Append order in the runtime

In watermark order a row's rank is its watermark, so a node knows both from its own partition. In append order the rank is
a step, and the watermark is a minimum over the whole cluster at the start of that step. This entry is about getting that
minimum to the rows, and about the parts of the definition that changed on the way. Only the chosen options were built.

## Watermarks

| Option | Result |
|---|---|
| One epoch for each step | Rejected: an hour of sparse backlog has 18,000 ticks, and each would cost a round trip of the tree. |
| Send every partition's changes to every operator | Rejected: traffic grows with partitions times nodes. |
| Reports list the node's minimum after each step, and parents merge the lists | Chosen: 32 bytes for each step that has a record, at most 32,768 steps in a merged report. |

Rows carry a step number that every node derives from the plan, and not the step. It also encodes the order between
tables, so the exchange and the operators compare one integer as before. The first version counted watermark changes only
on node 0, which emits them. The numbers then differed between nodes, and the fuzzer found a wrong late row.

## Isolation

| Option | Result |
|---|---|
| One cut for joined tables, and clock raises for a quiet one | Rejected: the raise moves its records into other steps, which a query on that table alone would see. |
| Read a table once for each set of tables | Rejected: it decodes twice, and overrides and checkpoints would need a scope. |
| Each table has its own order and watermarks, and a pass only delays it in the merge | Chosen. |

The price is that tables which meet in an operator still advance together. A quiet one holds the others for the maximum
append delay, as a quiet partition does. An unreachable one first held them until it returned. It is now passed after 3 s,
as live Flink in effect does. A second reader for the join was the alternative, and would decode twice for a rare event. Passing a
wholly idle table would let it follow the others through its outage, so its partitions first become active and end one more step.

A table that is idle follows the other tables under its scan's nearest stateful operator only. An aggregate of the idle
table below a join therefore keeps its last window open. Flink would fire the join and later drop that window's rows, but
native operators rely on derived rows never being late.

## Changes to the definition

- Clocks are raised past the clocks that the table's *records* had, raised or not. With unraised clocks only, a step that
  holds nothing but records with old timestamps never ends. An idle transition counts as such a record, and so does the
  wall time at which a timestamp was ignored.
- A fetch confirms the past, not the present. Plans carry the table's clock at 32 ages, 50 ms apart, and a partition takes
  the one that fits the age of its confirmation. Assuming the greatest age would add up to 1 s of delay.
- A record's age counts from when the broker first showed its offset. Counting from when it was read would let an empty
  partition limit a backfill to one read-ahead buffer per second.
- A tick longer than 200 ms lengthens the delay by the difference. Otherwise each raise puts punctual records into a future
  tick, and the clock runs ahead of real time.
- In a backlog, a timestamp is compared with its successors only if it raises the clock by over 1 s, so dense input never
  waits for the next chunk.
- Timestamps are compared with the later of the reading node's wall clock and the median of up to 8 nodes. With the node's
  own clock alone, setting one follower back by 60 s for 15 s caused 43 overrides. The median alone would be too early on a node
  that receives a plan late, as after a pause.
- A partition whose timestamps always lag cost one override for each tick. Raising it further ahead would delay output, so
  after 8 raises one override shifts its timestamps. The shift comes from a chunk's newest timestamp: from the oldest, a
  10 s transaction would push the rest of itself into the future.
- A bounded table ends with its last step, so a step first waited until every partition had a later row. With unwritten end
  offsets that is a stall. Its clocks are now raised too, and an end that follows a raise without a row is an override.

## Wrong guesses

- Replayed overrides seemed to replace every timing decision. A replay on an unbounded table then stopped one step early,
  because the raise that ends the last step affects no record and is never stored.
- A fifth order column seemed to concern only the exchange. Checkpoints use the same encoding, and the recorded
  savepoints failed to open.
- The outlier rule seemed to fit every bounded table. The real-time generator is bounded too, and its first row waited for
  16,384 successors. The rule now needs records that all exist already, so Kafka has no second reader.
- Omitting a new partition from checkpoints until a cut has taken its overrides seemed to fit both orders. No cut visited a
  partition without records, so it held the watermark unrecorded. The simulator found that after 400 schedules had passed.

## One table in several modes

A file can be needed in watermark order, in append order, and without the outlier rule, all in one job.

| Option | Result |
|---|---|
| Refuse the job, or fail at the first outlier | Built first. Both jobs ran in 0.1.0. |
| Repeat the rows with the greatest outlier as their least watermark | Exact for one file, but does nothing for two orders, and shared operators still need two states. |
| A pipeline and operators for each mode | Chosen. It decodes twice. File counts are unknown to the planner, so an engine plans again with them. |

## Commit delay

All figures from here on are from a shared 32-core machine with a load average of 15 to 100.

Vireo's sparse partitions end every step, so a row waits for the 1 s append delay. Three things added to that:

| Cause | Change |
|---|---|
| The age of a confirmation was rounded up to 200 ms, and used only at the next plan. | 50 ms, and the clock is raised when it arrives. |
| At 2 million events per second the buffer holds a quarter of that second. A record's age restarted whenever reading passed the one known end offset. | Each read records the end offset. |
| After a restart, a backlog counted as new. | It counts as readable at its timestamps. |

They were measured only together. The least delay from closing a window to its rows is 1.3 s. At 2 million events per second, saving
a checkpoint takes 0.4 s and publishing it 0.6 s, or 1.7 s for the first one on a new broker. So a window that just misses a checkpoint
takes about 12.3 s. The hourly flush is one event per run, and its delay is mostly its distance from the next checkpoint. In a run of
20 s it comes due at one, which would explain 3.0 s in watermark order and 12.7 s in append order.

At 2 million events per second with default options, four runs of 45 s with a punctual producer had a p99 of 10.0, 12.4, 11.6 and 12.8 s,
against a target of 12 s. Three reached the hourly flush, in 8.2, 6.4 and 12.2 s. Only the last was checked: 10,707 sampled keys equal the
reference's, and 2.8 million rows a single node's. The p99 was 9.0 s in a run of 24 s, and
17.7 and 17.1 s in runs of 45 s, in which the producer was 5 and 17 s late. The benchmark had counted from scheduled send times, and
now asks the broker. At 400,000 per second and a load average of 100 the p99 was 16.4 and 17.5 s. In the second run, the first
checkpoint with rows took 8.5 s to save and publish, and the later windows took at most 12.1 s.

Starting checkpoints early would meet any target, but only by shortening the interval that the target is stated in.

## Many partitions

| Change | Samples at 2 kHz for 5 million bids in 4,096 files |
|---|---|
| A heap of every n-th key finds the cut, instead of a search in every partition's cold chunks | 567 to below 116 |
| The end of a slice is searched from an interpolated row | 352 to 130 |

The decoding task also computes a chunk's prefix maximum, which leaves the mutex its first few rows. A live partition is read
at most every 0.3 ms times the node's partition count, up to 500 ms.

| CPU-seconds, Vireo | 256 partitions | 4,096 | Ratio |
|---|---|---|---|
| 5 million bids in files, before | 4.78, 4.35 | 6.52, 6.70 | 1.45 |
| After, with other changes to the data path | 3.58, 3.65 | 5.17, 4.99 | 1.41 |
| 48 million from Kafka, live at 2 million per second | 45.4 | 56.6 | 1.25 |

What remains from files is gathering and sorting slices of 64 rows. With 4,096 Kafka partitions the producer ended 6 s late, and the
commit delay was 19 s.

## Backfill

`bench/run_backfill.py`: 12 million records, 2 threads, an idle timeout of 0.5 s. Seconds until the last window is committed:

| Partitions | Before the changes above | After |
|---|---|---|
| 20 even | 2.19 | 1.84, 1.67, 1.69 |
| 1 hot, 3 medium, 16 sparse | 2.79 | 0.88, 0.86, 1.40 |
| The same and 1 empty | 2.67 | 1.09, 0.97, 1.37 |

Partitions were read by ascending clock. A step of Vireo has more rows than the buffer and is cut by partition, so the buffer filled
above the cut and epochs had 5,500 rows. They are now read by (step, partition).
