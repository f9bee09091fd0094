# OVER, temporal joins and ARRAY_AGG

## Problem

Billing and fraud jobs need these, and Flink's results for them depend on more than its manual says. The source of 2.2.0 and about
70 probes of its planner gave sections 15 and 16 of the specification. Four facts shaped the design:

- A bounded frame judges lateness by its key's last timer, and obsolete cleanup timers count.
- A bounded RANGE retracts in the order of a `HashMap`, which changes DOUBLE bits.
- A temporal join expires versions by the watermark that fired the timer, not by the timer's time, and emits the due rows of one
  watermark by arrival.
- Flink 2.2 omits `ChangelogNormalize` unless a metadata column is used, so a tombstone has two different meanings.

## Options

| Question | Options | Choice |
|---|---|---|
| Retraction order | Ascending time, as with RocksDB; or a model of `HashMap` | The model, since the contract is heap state. It exists only for inexact sums, and is a list until a key has 9 times. Its red-black removal matched JDK 21 on 489,476 positions in 300 random histories. |
| State of OVER | A heap object for each key and function; or steps over shared arrays | Steps. Timers produce add, retract and output steps, and each function runs one typed loop over them. All but sums and counts are queues of row numbers, so compaction and snapshots are one mechanism: keep the needed rows and replay them. |
| Temporal join | Shards with a broadcast of every watermark; shards that guess and a resolver; one instance | One instance. A shard cannot know which watermark fired a key, and the order of a key's rows decides the usual DOUBLE sum by currency. A few currencies would not divide the load either. The broadcast was not built. |
| ARRAY_AGG | New accumulators in both engines; or LISTAGG of encoded elements | LISTAGG. Merging, DISTINCT, spilling and checkpoints need no code. |
| An inexact RANGE sum over derived rows | The whole subtree on reference operators; or a serial stage that stamps exact watermarks | The stage, after first landing the fallback. It needs a single table. |

## Measurements

A busy 32-core machine, `bench/run_benchmark.py --seconds 40 --seed 77`, 4.8 million events, CPU-seconds per million events. Single runs.

| Step | `over` | `lag` | `temporal-join` | `array-agg` |
|---|---|---|---|---|
| Tuned Flink | 22.7 | 15.4 | 7.3 | 3.6 |
| First version | 1.16 | 0.77 | 0.51 | 0.29 |
| Fire timers only when a row depends on them, 256 at a time, with prefetching | 0.81 | 0.56 | | |
| Compact the waiting rows in place; pack elements by column | 0.69 | | 0.28 | 0.25 |

With the default length, `--seed 78` and 10.8 million events, on the same busy machine, with unchecked output. Flink ran once. The two
Lockstep rows are 13 minutes and other changes apart, so they show the spread, not the effect of prefetching. In seven alternating
pairs, prefetching the due rows saved about 9% on `temporal-join`.

| Engine | `over` | `lag` | `temporal-join` | `array-agg` |
|---|---|---|---|---|
| Tuned Flink | 32.9 | 13.5 | 5.9 | 3.5 |
| Lockstep, median of 3 | 0.62 | 0.43 | 0.34 | 0.25 |
| Lockstep with prefetching of due rows, median of 5 | 0.76 | 0.55 | 0.37 | 0.27 |

So `temporal-join` (16 to 17 times) and `array-agg` (13 to 14 times) miss the target of 20 times. No function has over 9% of their
profiles; copies of rows are the largest part.

## Wrong guesses

- Compacting the waiting rows less often, into a larger store, saved copies and lost more in page faults (0.55 against 0.46).
- The temporal join first spilled versions into sorted pages without an index in memory. Every new key read a page and every eviction
  rewrote one: 48 CPU-s for the memory test, against 2.6 without a limit. Appended pages with 40 bytes for each key take 9.
- The function that encodes an element made the planner believe that Flink has a Calc below the aggregate, which changed the order
  of a session's array. The Flink fuzzer found that within 300 jobs.
- Several things that Flink accepts are refused, because it computes them wrongly: `LAG ... IGNORE NULLS`, a DECIMAL default of another
  scale, a window that extends a named one, and FIRST_VALUE of a ROW in a bounded frame.
