# Top-N, deduplication and joins without an allocation per row

The joins have since been rebuilt: see [sharded-interval-join.md](sharded-interval-join.md) and [join-spilling.md](join-spilling.md).

## Problem

These operators keep rows, not accumulators. Vireo's `top_bids_10s` sees every event, and a join with one output row per
input row stores every row once and gathers it once. The floor is a key lookup (10 ns in the cache) plus two copies of the
row, and what exceeds it is cache misses and page faults.

## Design

| Part | Choice | Rejected, without building it |
|---|---|---|
| Rows | Append-only columns for each window, freed together. Bounds are stored once per window. Snapshots reuse full blocks of 16,384 rows | A heap of rows for each key: an allocation per group, and every block changes |
| Top-N | Append a row if it beats its key's threshold; compact when half the rows are outranked. Deduplication is Top-1 | N slots reserved for each key |
| Before the exchange | A stateless filter keeps each batch's best N per window and key, and all late rows. After a batch that does not halve, it skips 32 | Thresholds that persist across batches: state that checkpoints would have to cover |
| Window join | List pairs, test the residual condition on columns, then decide in order. A cursor stops anywhere in a hot key and is part of the snapshot | Joining one key at a time: unbounded for a hot key |
| Semi and anti join | Test 16 partners, then twice as many in each step | Testing all pairs: quadratic when the first one matches |
| Interval join | A sorted array for each key, and a B-tree once an insertion would move 512 rows | Only arrays: a hot key with seconds of disorder is quadratic |
| Window assignment | Share the input's columns for TUMBLE, and omit an unused `window_time` | Fusing it into each consumer: it costs 3 to 4 ns per row, 0.3% of Vireo |

## Measurements

`ninja -C build operator_benchmark && build/operator_benchmark`: 4 million rows, a million per window, 2 s of disorder,
log-uniform keys. Figures are CPU ns per input row, the median of three runs on one core of an AMD EPYC virtual machine.
Its 32 cores had a load of 20 to 66, and unchanged code varied by up to 40% between runs and once by 85%, so only large
differences count.

| Change | Case | Before | After |
|---|---|---|---|
| Compare a 64-bit prefix first, and find windows in a direct-mapped cache (not measured apart) | Filter, Top-100 | 17.4 | 8.7 |
| | Filter, Top-3 by a string | 24.4 | 16.4 |
| Reserve the previous window's size once a window reaches an eighth of it | Inner window join | 244 | 160 |
| | Window deduplication, unique keys | 172 | 165 |
| Timers in chunks of 14 instead of a linked list | Interval join | 1,189 | 968 |
| The same, with compaction that renumbers timers | Keep-first, unique keys | 703 | 395 |
| Group Top-N candidates by counting instead of linked lists | Top-3 by item | 163 | 104 |
| Compact the interval join in place, and prefetch the keys of due timers | Interval join | 1,177 | 851 |
| Transparent huge pages (`MIMALLOC_LARGE_OS_PAGES=1`) | Inner window join | 159 | 83 |
| | Interval join | 851 | 368 |
| Timers in buckets of 64 ms, with huge pages | Interval join | 452 | 322 |
| | Keep-first, unique keys | 285 | 357 |

Whole jobs over Vireo's bids at scale 0.1 (18 million events, 2 threads, a blackhole sink, one run each under the same
load, without huge pages), in CPU seconds:

| Query | First | After the last changes |
|---|---|---|
| Decode only | 4.9 | |
| Nexmark q5's shape | 9.5 | |
| Nexmark q8's shape | 9.2 | |
| Nexmark q7's shape; join rows grouped by counting, unmatched keys skipped | 16.7 | 13.5 |
| Window self-join, one output row per event | 17.4 | |
| Keep-first by a unique key; timers in buckets | 20.4 | 18.7 |
| Interval self-join, one output row per event; timers in buckets | 43.7 | 37.3 |

In Vireo's whole job, the functions of these operators are about 1.4% of the profile, not counting their key tables.

## The interval join over derived rows, and its store

q7 joins bids with their own windowed maximum, and both inputs ran on reference operators. A window's rows precede the first
watermark that reaches their fire time, left input first. So the serial operator can take them from a native aggregate: it
holds each rise of the table's watermark until the aggregate's output watermark shows that they have all arrived. With a
second table the cut can stay below that watermark without limit, so that case keeps reference operators for its aggregates.

q7 on 4.5 million events, in user CPU-seconds per million, one run each on an overloaded EPYC of family 26:

| Change | Cost | Why |
|---|---|---|
| Before | 2.32 | |
| Native inputs | 1.98 | Less than expected: the shared B-tree of hot keys and its lists were a quarter of the profile |
| A sorted array per key, with one row inline; rows in blocks that are freed whole and share their strings | 0.86 | Two cache misses per key, and no copy at compaction |
| Only output counts against the row budget; the timers of the next 2 ms are prefetched | 0.74 | Input no longer queues until it has left the cache. Peak RSS fell from 833 to 482 MB |

On a quiet machine of family 25, q7 went from 1.58 (4.5 million events) to 0.43 (18 million), and `interval-join` from 0.70 to 0.54.
A flag per row that said whether it was cached took 46% of the samples of timer firing; the keys' lists now supply that.

A join over another join used to run whole on reference operators: a three-way self-join of 1.9 million rows did not finish in
3 minutes. A serial subtree now takes 2,048 steps and runs them through one node at a time, labelling each output row with its
step. Stateless nodes and interval joins are native stages, and other nodes wrap a reference operator. That query takes 2.8 s.

## Wrong guesses

- Linked lists through a `previous row` array looked free, since they allocate nothing. They were the largest cost three
  times (timers, Top-N candidates, join rows), because each link is a cache miss that depends on the one before. The
  benchmark hid it for the join, whose unique keys make the lists sequential; the profile of q7 showed 23%.
- Compacting the interval join by exporting and importing its state reused the snapshot code, but cost as much as processing
  each live row again.
- Timer buckets removed 14% of the whole interval join's profile, yet keep-first's benchmark shows no gain.

## Open

- Compaction, the grouping of one window's Top-N candidates, and one watermark's timers in the interval join are single steps
  that are linear in the shard's state.
- The snapshot of a window that is partly emitted is not incremental.
- A Top-N over SESSION windows has one buffer per session, so it allocates per group.
