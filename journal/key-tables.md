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
