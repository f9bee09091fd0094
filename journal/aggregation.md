# Native window aggregation

## The problem

Most of Vireo's 40 queries aggregate the same stream by six keys. One hash lookup for each query and row would cost
several hundred nanoseconds per event, against a budget of about 150 ns for all aggregation. Results must keep Flink's
bits, so sums of DOUBLE cannot be reassociated, and a checkpoint must not wait for a burst of results.

## How the figures were taken

`perf record` of `lockstep run --parallelism 4` on Vireo at scale 0.1 (18 million events), with the samples of the
aggregation functions summed. The machine was a 32-thread AMD EPYC with one shared L3 cache, **at a load average of 75 to
145 from other work**. Old and new binaries ran at the same time, once each, so ratios are indicative and absolute times
are far above those of an idle machine. JSON decoding took 110 to 155 ns per event in the same runs. The
[third pass](#a-third-pass) has its own method.

## The design

| Aggregates | Plan |
|---|---|
| Order-insensitive | One combiner for each key before the exchange, then one final operator for each query |
| Order-sensitive | One ordered exchange for each key, with one slice operator for each query behind it |
| Sessions | One ordered exchange, one key table and one record for each key; queries with one filter share a session while they can |
| COUNT(DISTINCT), except in sessions | An aggregate by (key, value), merged with the other functions when the window fires |

- **Records, not columns.** A group's accumulators are adjacent. Vireo's sessions have about 20 of them for each user,
  which would be 20 cache misses for each row as columns. This was chosen by counting misses; columns were not built.
- **A partial is a column value.** The same export and merge serve the exchange, roll-ups, HOP, late rows and snapshots.
  A late row waits as the partial of one row, because merging that equals folding the row for every function.
- **The combiner judges late rows.** The first plan left that to the final operator. Concatenation drops the partition
  and offset as soon as a late row travels with a combined partial, so the audit trail would have lost them.
- **Rows behind their slice wait for the next slice boundary.** They are 0.1% of Vireo, but forwarding them at once would
  wake every final operator in every epoch.
- **Long hops use two stacks of tables.** The front table keeps an undo log, so MIN and MAX need no inverse, and memory
  stays proportional to the slices. Subtraction was rejected because it covers only sums and counts.
- **Session timers are a wheel that is checked lazily.** Minima over blocks of slots were rejected on paper: ends move
  with every row, so rescans would touch about 3.5 cache lines per event at scale 1, against 0.07 for the wheel.
- **Snapshots are a log of changed slots.** Dirty flags for blocks of 65,536 slots would always be set with hashed keys.

## What each change gained

| Change | Measured | Before | After |
|---|---|---|---|
| Hash 128 keys at a time inside the key table, with one multiplication for each column, instead of a whole batch first | Hashing and probing, ns per event | 352 | 209 |
| Timer buckets of 256 ms instead of 64 ms (same run) | Session firing, ns per event | 12 | 9 |
| Both, with no combiner level above 1 minute (unchanged JSON decoding read 156 and 133 in these runs) | All aggregation, ns per event | 659 | 471 |
| Prefetch input columns one chunk ahead (the binaries also differed outside aggregation) | All aggregation, ns per event | 389 | 359 |
| Hash bits in the index of distinct sets, and prefetching (separate runs) | Aggregation of one session query with growing sets, ns per event | 453 | 261 |

## A second pass over the profile

The same job and machine, at load averages of 30 to 110. Variants ran at the same time, two to six times each. The unit is
samples per 100 samples of JSON decoding in the same run, which took 100 to 150 ns per event. A part repeats within about
5 units and a sum within about 15. "Lookups" include the key tables of Top-N, deduplication and joins.

| Change | Part | Before | After |
|---|---|---|---|
| Extract a chunk's large slices and its maximum watermark by vector comparisons | Slice assignment | 32, 32 | 19, 20 |
| Inline the hash of short strings | Lookups | 141, 149 | 138, 141 |
| Prefetch the stored key of each candidate in multi-column and string lookups | Lookups | 138, 141 | 102, 103 |
| Prefetch records and indexes of any size, and fold sessions 32 or 64 rows at a time instead of 256 (not separated) | Accumulators and sessions | 105, 108 | 86 to 102 |
| Choose the candidate by a vector minimum, and prefetch its bucket while hashing (not separated) | Lookups | 104, 115 | 98, 100 |
| Prefetch a share of the next session chunk before each query folds the current one | Accumulators and sessions | 93, 94 | 80, 85 |
| Probe 256 rows at a time instead of 128. With 64 it was 115 and 119; 512, which is used, and 1,024 equal 256. | Lookups | 98, 100 | 93, 93 |
| Update a count in the pass of an adjacent accumulator | Accumulators | 43 to 46 | 35 to 39 |
| Prefetch the first stored column while candidates are found | Lookups | 93 to 99 | 91 to 93 |
| One vector addition for eight selected indexes | Slice assignment | 19 to 21 | 16 to 20 |
| **All, old and new alternately** | All aggregation | 280, 293, 293 | 198, 199, 209 |

Those last runs took 18.7, 17.6 and 17.1 CPU-s before and 13.9, 16.1 and 14.6 after, under `perf record` at a load of 54.
Four of the queries were also run alone, so that their state stays in cache, and none became slower: a session count went
from 55 to 52, a count by bidder from 12 to 10, a key of two short strings from 22 to 20, and no key from 16 to 10.

The wrong guess behind the largest gains was that a small table is in cache and needs no prefetch. Dozens of tables share
one L2, so each is cold when its next batch arrives. These changes gained nothing beyond the variation and were dropped:

| Change | Result |
|---|---|
| Buckets of 8 or 16 index entries instead of 4 | Lookups 94 to 98 and 100 to 104, against 98 to 100 |
| Sparse indexes up to 65,536 keys instead of 4,096 | Lookups 135 and 137, against 138 and 141 |
| No prefetch of the other stored columns below 512 keys | Lookups 91 to 93 either way |
| Four copies of the hashing loop, for first and last columns | Lookups 87 to 94, against 91 to 95 |
| One prefetch instead of two for records of 8 bytes; prefetching session timers 48 ahead instead of 16 | No difference |
| Vector passes until 1/2 or 1/16 of a chunk remains, instead of 1/4 | Slice assignment 21 either way |
| Folding slices 256 or 512 rows at a time instead of 1,024 | Accumulators 48 and 43, against 43 |
| Session chunks of 16 rows | Sessions 48, against 39 |

## Other figures

| Workload | Result |
|---|---|
| 20 and 200 HOP queries over 4 keys and 5 filters | 131 and 224 ns per event in aggregation; 13.7 and 15.6 CPU-s in all |
| 30 HOP queries of 30 slices that share no key, filter or length | 443 ns per event, 15 for each query |
| One HOP query with 4 and with 60 slices | 49 and 74 ns per event, with 1.6 times the output rows |
| 6.0 million groups of COUNT and SUM(DECIMAL), a checkpoint every second | 45 bytes of state and 83 bytes of peak RSS each |
| `snapshot_benchmark`: 1.5 million of those groups with 100%, 10% and 1% changed | 40, 7.7 and 0.8 ms of CPU |
| One COUNT(DISTINCT) group of 17.9 million BIGINT values | 17 bytes each |
| Vireo at scale 0.1 | 91 to 98 MB of peak state; 76 bytes for each (slice, key) entry or session when emission keeps up |

## Failures and wrong guesses

- Hashing a batch once, ahead of all lookups, looked like saved work. Each row goes to only one table anyway, and the
  separate pass fetched every key, and every UUID's bytes, from memory twice.
- The cost was expected in the probes. More than a third of the samples in the multi-column probe, and half of those in
  slice assignment, were on the first load of an input column: an epoch does not stay in cache between operators.
  Software prefetching recovered only about 8%.
- Removing the combiner levels above 1 minute was expected to save 5 MB of Vireo's state. The runs differed by 2 MB,
  which is within their variation.
- Fire times were assumed to ascend with the window's end. In Flink they do not around half-hour clock changes, or in zones
  that have abolished daylight-saving time. See `plan/fire_time_order.h`.

## A third pass

Vireo at scale 0.1 from files on 4 threads, on an otherwise idle 8-core AMD EPYC virtual machine (family 26). Each binary ran
three times under `perf record`, in turn, and all wrote the same rows. Figures are ns per event in the aggregation functions
and all key tables. Later binaries also have other changes, of which the allocator is the one that affects these functions.

| Change | Runs | Median gain | Where |
|---|---|---|---|
| Before | 254, 266, 258 | | Lookups 121, accumulators 51, sessions 50, slices 37 |
| [Packed keys](key-tables.md) with the record after the key | 232, 247, 236 | 22 | |
| Shared sessions | 213, 208, 204 | 28 | Sessions 41 to 22 |
| Probe a whole chunk in its dominant slice; 64-bit decimal additions; vector hashing (not separated) | 195, 203, 175 | 13 | Slices 26 to 18, accumulators 49 to 41 |
| Filter inside the combiner; free the indexes of closed slices; indexes 3/4 full | 199, 199, 188 | None | These are for memory |
| jemalloc; session timers in pieces of 256 | 182, 201, 183 | 16 | |
| Roll (item, channel) up to item; read one watermark for each chunk; common comparisons (not separated) | 174, 172, 164 | 11 | Lookups 108 to 101, slices 18 to 14 |
| 32-bit counts in combiners, and no level above 30 s | 173, 172, 176 | None | For memory |

At scale 1, on the loaded machine, aggregation fell from 372 to 238 ns. The whole job, with every change since, cost 0.633 and 0.674
CPU-s per million events there, against 0.816 and 0.790 in alternate runs.

- **Shared sessions.** Five of Vireo's session queries differ only in gap and accumulators, and a user seldom pauses for 5 s. They now
  keep one session with the union of their accumulators and one timer. The first row that they treat differently moves the key
  to the old representation, so no new merging logic exists. If over a quarter of the sessions end up there, sharing stops for
  32 million rows. A list of sessions with member masks was rejected on paper: it is quadratic for a key with many open sessions.
  The first version charged each timer as five results, and by calculation could not keep up with the input at scale 1.
- **Roll-ups** need no statistics. They apply only if both keys read every row and the finer key's slices stay 10 s or longer, which
  a checkpoint imposes anyway; a level that does not reduce is bypassed. (bidder, channel) does not qualify, because the
  slices by bidder are 1 s long.
- **A failure:** reading only the last watermark of a chunk relies on ordered input. A concurrent change let the runtime skip the
  sort for combiners. Each passed the fuzzer alone; together they counted late rows in 1 to 2% of its jobs, until the
  runtime sorted each batch again.
- **Distinct sets** keep 76 bytes and 16 hash tags inside the object. In the `sessions` workload, accumulators with the allocator
  and copies fell from 940 to 1,050 ns to 700 to 760 on the loaded machine, part of it from jemalloc. `absl::InlinedVector` as the
  buffer spent 54 ns in `insert`, so the set has its own. Cache misses on duplicate values and mispredicted probes remain.
- Nexmark q5 spends 48 of 336 ns in aggregation, against 65 of 385 before. Halving it is not possible here.

## Memory at scale 1

Bytes of state for each of 9.7 million groups in 90 s, one run each unless a range is given. The peak depends on where
checkpoints, which empty the combiners, fall.

| Change | B per group |
|---|---|
| Before | 94.7 to 95.1 |
| Packed keys, shared sessions and 12-byte decimal sums (not separated) | 76.8 |
| Free the index of a closed hop slice or a result; indexes 3/4 full; at most 1/8 dead session keys instead of 1/4 | 72.0 |
| Timer buckets grow by a quarter, and timers keep up | 69.7 |
| Row stores grow by a quarter and reserve nothing; combiners forward a slice once the next one takes its traffic | 65.9, 66.6 |
| 32-bit counts in combiners, and no level above 30 s | 64.4 to 69.4 |

The last change shrank the combiners, but the peak then moved to the hour's boundary, where two windows of each query are open.
There sessions hold 205 MB, the values of two COUNT(DISTINCT) 96, two deduplications 80, and combiners about 45.

## Bursts

Six million groups firing, a checkpoint every 20 ms, 4 threads on 4 cores of the loaded machine; the longest checkpoint delay of
each run, in ms.

| Change | Runs |
|---|---|
| Before: the first checkpoint copies the whole result, because its blocks have another header than the slice's | 74, 57, 60 |
| The thread that stores a block also copies it (`StateWriter::AddDeferred`) | 43, 41, 48 |
| Steps of 8,192 rows instead of 16,384, so that less is queued ahead of the barrier | 20, 41, 40 |

Keeping the slice's blocks and logging the emitted keys was rejected on paper: it does not cover HOP, whose result is a new table.

## Full-size checks

- Two runs of the hour at scale 1 wrote the same 389 million rows. The first, on 6 threads with a checkpoint every 2 s and an early
  jemalloc configuration, grew from 1,298 to 1,573 MiB of RSS; the cause was not isolated. The second, on 8 threads with one every
  10 s, stayed flat.
- The reference was expected to take 15 minutes for each query at scale 1. Most took 10 to 20, but the sessions took 75 or more,
  and three were stopped before their end.
- Sixty million groups cost 0.882 CPU-s per million events, and six million 0.605. That was one run each, and leaves little margin.
- With 400 queries, copies that each read one country spent 250 ns per event comparing strings, because every operator evaluated its
  own filters. Common comparisons are now computed once, with the times.

## Not reached

1. Aggregation takes 172 ns per event, of which lookups are 102. The memory limit of the lookups alone is about 55 ns at scale 1.
   Reading input columns that another core wrote is most of the 10 ns for short strings.
2. State is 64 to 69 bytes per group, not 64. 32-bit counts everywhere would save about 4 bytes. They were not built, because
   outside a combiner nothing bounds a count: widening needs a second layout for each operator, or a side table that records
   cannot address once they have moved. One key table for queries with the same window and key would save about 2.
3. A snapshot of open sessions copies them on the data path: about 400 ms at scale 1. So does the first snapshot of a CUMULATE
   result, or of one with strings or distinct sets in its accumulators.
4. Ordered aggregates of one key do not share lookups (about 5 ns on Vireo), and an aggregate without keys adds through memory (8 ns).
5. An order-sensitive HOP merges every slice for each window, because Flink's order of additions requires it.

## Shapes with many windows

`bench/run_shape_grid.py` found three slow kinds. CPU-s on the loaded machine, one run each, for 40,000 events over 3 days with one key and a slide of 1 s:

| Shape | Before | Small windows in one batch, two stacks for strings, unchanged hop windows reused (not separated) | Runs of 8, 64 and 1,024 slices instead of 32 |
|---|---|---|---|
| HOP of 1 day, MAX(STRING) | Over 12 s of wall time | 0.91 | 0.66 |
| HOP of 1 day, SUM(DOUBLE) | Over 12 s of wall time | The same | 6.46 |
| HOP of 1 hour, SUM(DOUBLE) | 7.43 | 2.01 | 0.98 |
| HOP of 1 hour, COUNT(DISTINCT) | 4.19 | 1.91 | 1.73 |
| CUMULATE of 1 day, COUNT(DISTINCT) | 3.22 | 1.13 | 1.19 |

What remains of COUNT(DISTINCT) is about 5 µs of allocations for each window, spread over its three operators and their tables.

## Checkpoints every second

Live Vireo at scale 1 on 3 nodes cost 1,341 against 1,111 ns per event with checkpoints every 10 s, of which the generator is about 350. Another
pair, at a load of 100, gave 1,202 against 894. The target is 15% more. By estimate from the profile, a third of the difference is the flush of the combiners into
25 final operators, a third the snapshot of the sessions, and a quarter those of the final operators. The flush is also most of the checkpoint's delay.

| Option | Result |
|---|---|
| Plan the combiners for the real interval | Kept. No difference at 1 s: 1,346 against 1,354 ns. |
| Compact sessions by filling gaps, and not during a snapshot | Kept. The longest step was 80 ms on one node; afterwards 26 ms with a third of the keys, which proves no gain by itself. |
| A keyed stage that merges all nodes' partials once, ahead of the final operators | Not built. By calculation it saves 75 ns at 1 s and nothing at 10 s. |
| Snapshots of combiners instead of a flush | Not built. By calculation it saves 110 ns, and is the only option that could reach the target. |

Both of the last two add state whose grouping depends on the job's other queries, so an edit could orphan partial sums. That needs a state
identity for groups of queries first.

Peak state at scale 1 is now 618 to 629 MB on one node (4 runs), or 64 to 65 B for each of 9.7 million groups. The sum of the peaks of three nodes is 776 MB,
in part because each node has its own combiners.
