# Native window aggregation

## The problem

Most of Vireo's 40 queries aggregate the same stream by six keys. One hash lookup for each query and row would cost
several hundred nanoseconds per event, against a budget of about 150 ns for all aggregation. Results must keep Flink's
bits, so sums of DOUBLE cannot be reassociated, and a checkpoint must not wait for a burst of results.

## How the figures were taken

`perf record` of `lockstep run --parallelism 4` on Vireo at scale 0.1 (18 million events), with the samples of the
aggregation functions summed. The machine was a 32-thread AMD EPYC with one shared L3 cache, **at a load average of 75 to
145 from other work**. Old and new binaries ran at the same time, once each, so ratios are indicative and absolute times
are far above those of an idle machine. JSON decoding took 110 to 155 ns per event in the same runs. The table should be
measured again on an idle machine.

## The design

| Aggregates | Plan |
|---|---|
| Order-insensitive | One combiner for each key before the exchange, then one final operator for each query |
| Order-sensitive | One ordered exchange for each key, with one slice operator for each query behind it |
| Sessions | One ordered exchange, one key table and one record for each key, shared by all queries |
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

## Not reached

Vireo's aggregation is above 150 ns per event in every run so far, and its state is above 64 bytes per group. Scale 1 has
not been measured. The largest remaining items are:

1. Lookups are nearly half of aggregation. Their samples are now spread over all instructions, except for long strings,
   which cost four cache misses: the input's bytes, the index, the stored reference and the stored bytes.
2. Rolling (item, channel) up into item, or (bidder, channel) into bidder, would save a lookup each. It needs statistics to
   be safe, and the finer key would have to use the other's much shorter slices.
3. By calculation, a session key takes about 320 bytes for six queries, 96 of them for 64-bit bounds, and the queries do not share
   accumulators.
4. A combiner holds a second copy of the groups of an open slice until the next checkpoint.
