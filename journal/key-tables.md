# Key tables

## The problem

Lookups were half of aggregation, which was a third of Vireo's CPU time: eight for each event, two of them by a pair of
columns and one by a UUID. A UUID cost five cache misses (the input's bytes, the index, the stored reference, the stored
bytes, the record) and 52 bytes.

## The machine's limits

A 32-thread AMD EPYC (family 26) virtual machine that other work kept at a load of 10 to 80. Random 64-byte lines of 256 MB:

| Access | ns per line |
|---|---|
| Dependent loads | 210 |
| Independent loads, no prefetch | 12.5 to 13.7 |
| 16, 64 and 256 prefetches, then their loads | 14 to 15, 10 and 5.5 to 6.6 |
| Sequential, without and with software prefetch | 5.1 to 5.6, and 2.8 to 3.5 |

So a line from memory costs at least 5 ns, and only with hundreds of prefetches in a row. By calculation Vireo's lookups touch
about 11 such lines for each event at scale 1, which is 55 ns. A table of 99 keys costs as much as one of 30,000 in
`fold_benchmark`, so instructions matter too.

## The design

- `KeyCodec` packs a key into words. A string field is 1 to 6 words wide, chosen from the table's first rows. A string that
  does not fit has a hash in its words and its bytes elsewhere, and NULL flags are elsewhere too. A table never changes its
  layout: widening on demand was rejected on paper, because one long key would inflate millions of short ones.
- The caller's record follows the key, so one miss loads both.
- The index has buckets of 8 entries of 4 bytes, and is at most 3/4 full. Slots stay dense, because change logs, emission
  cursors and the two-stack hop need them; that is why keys are not stored in the index.
- A chunk of 512 rows passes through each stage together: encode, hash, prefetch buckets, choose candidates by vector
  comparisons, prefetch entries, compare.

## What was tried

Vireo at scale 0.1 on 4 threads under `perf record`, variants alternately, twice each. The unit is ns per event in all of
aggregation; JSON decoding took 145 to 160 ns in the same runs.

| Variant | ns | Decision |
|---|---|---|
| Keys as columns, records apart | 265 to 292 | The start |
| Packed keys with no prefetch, relying on short loops and out-of-order execution | 375, 381 | **A wrong guess**: loads reach a third of the parallelism of prefetches |
| Prefetching buckets and entries | 275, 275 | Kept, though it only broke even by itself |
| Prefetching into L2 instead of L1 | 10 to 15% more | Rejected |
| Buckets of 8 and chunks of 512, one vector minimum for each row | 296, 277 | Misses fell from 24 to 14 ns, and choosing candidates rose as much |
| The same, choosing for 16 rows at once from copied buckets | 290, 246 | Kept |

Packing paid only together with later steps; [aggregation.md](aggregation.md) has each on an idle machine. `fold_benchmark`
with 30,000 keys, in ns per row, from runs at different loads:

| Key | Lookup before | After | Fold of COUNT and SUM before | After |
|---|---|---|---|---|
| BIGINT | 4.4 | 3.6 | 10.5 | 8.3 |
| BIGINT and a short STRING | 9.3 | 6.6 | 16.8 | 12.1 |
| UUID | 13.3 | 10.3 | 19.2 | 14.5 |

Packing first made the `unshared` workload slower: its lookups and key exports rose from 384 to 640 ns per event, because
exporting 1,800 small cold tables missed the cache at every entry. A prefetch and a cheaper string decode brought that to 530,
which now includes finding the record.

## Not built

- Overlapping one chunk's prefetches with the previous chunk's accumulators. It might hide 20 to 40 ns, but needs the slice
  split, the lookup and the accumulators in one pipeline.
- Merging hop slices without decoding and encoding their keys. It would save about 5% of `unshared`.

## A second design of the probe

Lookups were still the main job's largest cost, 185 ns per event. The aim was to halve aggregation; it fell by a sixth.

**Method.** Vireo at scale 1 from the generator, 60 million events on 2 threads, under `perf record`, on the same machine **at a load of 30 to 135
from other work**. It has no cycle or instruction counters. Variants ran at the same time, mostly once, and are scaled by the samples of the
unchanged generator. A sum repeats within about 3%, or 5 ns, so smaller figures are from single functions. Only row counts were compared in these runs.

### What limits a lookup

| Probe | Result |
|---|---|
| Random lines of 128 MB, prefetched 32 to 256 ahead: 1, 2 and 3 adjacent lines | 10 to 14, 18 to 23 and 25 to 33 ns |
| The same with and without huge pages | No difference. Sixteen prefetches to new 4 KiB pages take 600 ns, so the host probably maps small pages. |
| 16, 32 and 512 prefetches of consecutive lines, loaded 10 µs later | 30, 250 and 2,010 ns: **prefetches beyond about 25 outstanding lines are dropped** |

So time follows the cache lines that miss, at 7 to 10 ns each, unless computation overlaps them. On live input a table is cold in each epoch.
Each event has 8 lookups, and about 1 more in merges. Their stages on 3 nodes, by `rdtsc`, after the first three changes below, in ns per row:

| Table | Entry bytes | Encode | Hash and index | Entry | Insert |
|---|---|---|---|---|---|
| Sessions by UUID | 160 | 8.2 | 9.0 | 13.1 | 0.8 |
| (item, channel) | 44 | 3.2 | 6.5 | 7.0 | 1.8 |
| (bidder, channel) | 36 | 2.9 | 5.0 | 6.3 | 1.4 |
| Bidder, slices of 1 s | 88 | 0.8 | 4.9 | 5.8 | 3.1 |
| Bidder in order, each of two | 28, 36 | 0.3 | 2.1 | 4.2 | 0.5 |
| (country, device) | 40 | 3.8 | 1.0 | 0.9 | 0.2 |
| Country, for Top-N | 8 | 1.3 | 2.4 | 0.9 | 2.0 |

They add up to 107 ns. The design's roofline of 10 ns for an integer and 45 for a UUID gives 115, so only fewer lookups could halve them.

### Kept

| Change | ns per event, by itself |
|---|---|
| One home entry first, buckets of a whole line, overflow resolved before entries are prefetched, no prefetch in tiny tables (not separated) | -10. Keys outside their bucket had cost two serial misses. |
| Prefetch only a session's unfiltered accumulators | -3 to -6 |
| Two counts share a pass; a group without keys stays in registers (not separated) | -6 |
| Vector encoding, session chunks of 512, combiner indexes sized from the last slice (not separated) | About -7, although short strings became 3 slower until the next change |
| `InputPrefetch`: one prefetch of the next chunk's input for each row of an accumulator loop | -10. With a list of addresses instead of ranges, -6. |
| All entries are prefetched before any is compared; long keys prefetch while they hash (not separated) | -11, part of which undoes the first wrong guess below |
| `HashKeys` without a fill pass or SSE; no marking of a mostly changed table; one `memcmp` for constant watermarks | About -2, -0.6 and -0.8 |
| **All**, three simultaneous pairs in watermark order, unscaled | 187, 195, 205 to 163, 153, 169 |

The new binary of those pairs also had the new exchange and decoder, whose own functions are not counted.

### Rejected

| Design | Result |
|---|---|
| Comparing each entry a fixed distance behind its prefetch | **A wrong guess** from a microbenchmark, where sessions fell from 33 to 22 ns. In the job, lookups took 149, 130 and 123 ns at distances of 24, 64 and 192. |
| No prefetch of the index, since many are dropped | +9 |
| Prefetching string bytes 24 rows ahead instead of in a pass | +2 |
| Prefetching only a combiner's unfiltered accumulators | +2: one filter passes 37% of the rows |
| Keys and records inside the hash table, in aligned lines (microbenchmark) | 8.8 to 10.4 ns per row against 8.0 to 9.2 with 300,000 keys, for twice the memory. Dense slots keep frequent keys together. |
| A pipeline across chunks that prefetches entries in the accumulator loops (microbenchmark) | No gain for integer keys. Sessions fell from 26 to 15 ns only with entries padded to 192 bytes. |
| Loads instead of prefetches in `ExportKeys` | The stall only moved. |
| Filtering in the source's task instead of the combiner | -1, within the noise |

Rejected on paper, from the table above:

- **A dictionary for each chunk**, shared by the four tables by bidder. The rows that it removes are those that hit the cache anyway.
- **Carrying the hash.** It costs about 0.4 ns for short keys and 2.5 for a UUID; sending 4 bytes costs 3.
- **One lookup for both ordered aggregates by bidder** saves 2 ns, because their records stay apart.
- **Rolling (bidder, channel) up to bidder** needs slices of 1 s, whose groups cost what the lookup did. Keeping only the 1 s counts apart would save about 6 ns for 30 MB.
- **Direct indexing** needs dense keys, and these are 40-bit identifiers.

## Fewer lookups by bidder

On 3 nodes at a million events per second, on a loaded machine, lookups are 77 of 693 ns: 26 for keys of one word, 20 for two words, 14 for UUIDs and 11 for encoding. Accumulators are 37.

`experiments/data_path/short_slice_combiners.patch` builds the roll-up that was estimated above at 6 ns. The counts with slices of 1 s get their own combiner, and the other aggregates by bidder roll up from
(bidder, channel). Beside the old binary, in one run, lookups took 83 ns against 82, accumulators 36 against 36, and the job 737 against 732. It was rejected. The number of lookups stays the same, and the
wide records move to the table with more groups.

Not built, with the most that each could save in that profile:

| Design | Bound, ns per event | Note |
|---|---|---|
| Dictionary codes from the decoder | About 8, plus narrower copies | Encoding short strings is 4, and comparing them with constants 4. `KeyCodec` already makes one word of each, so the probe's gain of 13 is mostly taken. |
| Every aggregate by bidder in one record on the owner | Not separated; all tables of one and two words cost 46 | The only design that removes cache misses. It sends more columns for each row, and a hot key's rows all go to one node. Measure it on 3 and on 100 nodes. |
