# Dividing an interval join by key

## Problem

An interval join was one instance in the whole cluster, and a job of joins ran 1.4 times as fast on 16 threads as on one. Two
things seemed to need every row and every watermark (section 9 of `docs/flink-semantics.md`):

1. Timers. A key's timer is set by its first row, not its earliest, so an expired row stays cached until that timer fires, and a
   late row still matches it.
2. `expiration`, one value per side for all keys. Any key's eviction updates it, and it decides whether a very late row matches.

## Timers need no watermark sequence

Between two rows of one key, its timer fires some number of times, and always ends at the least expiry time above the current
watermark. So a row's *eviction time* is known when it arrives: the later of its own expiry time and the key's timer. The
timer in turn is the least eviction time of the key's cached rows. Both follow from the watermarks that the key's own rows carry.

So the join stores each row's eviction time and has no timer per key. A key's list drops its evicted rows when it is next used, blocks are freed
by their greatest eviction time, and only unmatched rows of an outer side enter a timer queue. A full block of an inner join almost never
changes, which makes snapshots incremental.

## `expiration`

It is at most what an eviction would set now, so every row that is not later than the whole interval matches. It is at least what
the shard's own last eviction set, so most later rows do not. What remains are rows whose limit falls between the two.

| Option | Cost | Verdict |
|---|---|---|
| Broadcast watermarks, and compute `expiration` in one narrow operator ahead of the shards | It needs each key's timer, so that operator does a key lookup for every row | Does not scale |
| A keyed stage that tracks timers, a reduction, a broadcast, and then the join | Two key lookups and two exchanges per row | About 1.6 times the join's CPU, by estimate |
| A shard that meets such a row waits for all others | A cycle in the dataflow, and a round trip per row on sparse input | Rejected |
| Move the row's key to one exact instance | A busy key never comes back | Degrades for good |
| Send only the results that depend on the row to one resolver | One bit per timer and one entry per shard, side and watermark | Chosen |

Only the last was built. The shard marks the key's expired rows as deferred, and sends each pair and padded row that depends on
them. The resolver orders these messages and the shards' reports of evictions, replays `expiration`, and evaluates the residual
condition, so that one which can fail sees only the pairs that Flink tests. It also gives padded rows the watermark before their
timer, if a stateful operator reads them.

The two output streams are united after all other planning (`stream_union.h`). As two views they would have changed how the
aggregates above them share state, and so their state ids.

These joins remain one instance:

| Join | Why |
|---|---|
| Without a key | Nothing divides it. |
| Below an operator that depends on order, HOP or CUMULATE | Its output needs one total order. |
| Over most derived rows | Such a row does not carry the watermark that it meets. An inner join with a window's rows, as in Nexmark q7, is divided: they are never late, so the fire time minus 1 is as good. |
| With UNNEST, or one table twice, on one side | Two very late rows of one record would need an order across shards. |

## Measurements

A self-join of 20 million generated bids, one run each on a machine with a load of 38 on 32 cores, so that 16 threads had about 7 cores:

| | 1 thread, s | 16 threads, s |
|---|---|---|
| Release | 15.8 | 7.6 |
| Divided by key | 11.4 | 2.4 |

The resolver and its watermarks are about 1% of that profile. They were 6% while it kept the shards' reports in a B-tree by watermark.

The benchmark's workloads on 4 threads, in CPU-seconds per million events, alternately with the release at a load of about 50. The inputs had 1.8 to 6
million events, so up to a quarter of a run was the first touch of pages. All ranges overlap.

| Workload | Now | Release | Largest costs now |
|---|---|---|---|
| `interval-join` | 0.63 to 0.80 | 0.69 to 0.79 | Writing the output twice 31%, the join 15% |
| `window-join` | 0.53 to 0.74 | 0.63 to 0.78 | Writing the output twice 32%, copying rows 11%, the join 4% |
| `nexmark-q5` | 0.23 to 0.27 | 0.26 to 0.28 | Reading files 25%, JSON 25% |
| `nexmark-q7` | 0.51 to 0.61 | 0.48 to 0.58 | The join 25%, of which prefetching a list's first row later saved 1 point |
| `nexmark-q8` | 0.22 to 0.25 | 0.22 to 0.26 | Reading files 28%, JSON 35% |
| `nexmark-q11` | 0.25 to 0.26 | 0.24 to 0.25 | |
| `unshared` | 1.14 to 1.61 | 1.20 to 1.78 | Copying filtered rows 13% |

Not built: in q7 the table's rows need no list until a window's row has their key, since no late row can observe their timers.

## Checks

`ShardedIntervalJoinTest` compares rows and watermarks with the reference under random budgets, snapshots, splits and merges. Random
disorder sent only 17 pairs of inner joins through the resolver in 600 seeds, so the test has a generator that keeps `expiration` stale.

## Wrong guesses

- A migrated resolver inherited the old operator's input watermark. Its own input lags by the join's reach, so it ran ahead of the
  shards. An assertion on late timer reports caught that with a batch size of 1.
- The resolver emitted padded rows in any order. A combiner takes the last watermark of a batch as its greatest, so late
  rows were counted. The fuzzer found that in 3 of 537 jobs once it drew interval joins more often.
