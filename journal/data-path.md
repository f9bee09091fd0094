# The data path between decoding and the operators

## Problem

Commit `b50ee8b` costs 1.2 CPU-seconds per million events on the main job (Vireo from Kafka, lz4, 3 nodes), against a target of 0.65,
and 16 threads give 35% of linear growth. Its profile is flat: clearing new pages 13 to 18%, sorting, gathering, encoding and merging 17%,
LZ4 10 to 12%, key lookups 10%, the allocator 4%.

Figures marked *busy* are from a 32-core AMD EPYC (Zen 5) at a load of 25 to 150, and compare shares of one profile. The others are from
otherwise idle 32-core EPYC virtual machines, at least one of them without AVX-512. *Live* variants ran at the same time on one topic, at
2 million events per second, on 3 nodes of 2 threads each with file sinks, and were sampled for 15 to 20 s. Their output was not checked.
Sharing the L3 cache made each about 20% more expensive than alone, so only figures of one round can be compared.

## Changes

| Change | By itself | Decision |
|---|---|---|
| Batches of 2,048 rows for each target that stay encoded until their shard runs; a merge of 6,144 rows at a time, by runs where they are long; full frames sent at once | 3 nodes from files, *busy*: 13.5, 12.1 to 10.6, 11.3 CPU-s; 3 to 7% fewer samples in Lockstep's own code; 55 MB less RSS. Its parts were not measured separately. | Kept |
| Lanes packed and unpacked by width, with byte permutations on AVX-512 | The codec's samples per sample of key lookups, *busy*: 0.89, 0.95, 0.91 to 0.72, 0.79, 0.80. About 0.7% of the job. | Kept |
| In append order, 6,144 source rows at a time through the transforms and the encoder, with shared constant order columns | *Live*: 1.282 to 1.234, 1.170 to 1.124, 1.066 to 1.023 | Kept |
| The same with 24,576 rows | *Live*: 1.173 against 1.171 | No difference |
| All sizes halved | *Live*: 1.215 against 1.171 | Rejected |
| A pool of up to 48 MiB of freed blocks from 2 KiB to 1 MiB | *Live*: 1.147 to 1.124, 1.035 to 1.023, for 40 to 47 MB more RSS on each node | Kept |
| That pool with 128 MiB, as a list through the blocks | Allocator and pool, *busy*: 5.9% to 4.2% for 60 MB on each node; an array with 48 MiB reached 4.1% | Rejected: each link is a cache miss |
| jemalloc with thread caches up to 256 KiB, larger slabs, or both | *Busy*: 1,169 samples in it to 986, 1,059 and 874, for 20 to 35 MB on each node | Rejected: less than the pool, and it grows with the threads |
| Combiners inside the source's task, on each batch while it is cached, whenever their shard is idle | *Live*: 1.211 against 1.234; with 24,576 rows 1.175 against 1.173 | Rejected, as a prototype only: within the noise. The likely reason is that seven combiners then evict each other's busy keys. |
| Combiner shards by measured load (`experiments/data_path`, on commit `07d8ab1`) | 16 threads, wall time of Vireo: 4.05, 3.97, 3.70 to 3.98, 3.99, 3.61 s. One count by two string keys: 1.26, 1.18, 1.24 to 1.19, 1.18, 1.13 s, for 3% more CPU. | Rejected |

## Wrong guesses

**New pages are not a cost of the steady state.** jemalloc already keeps freed pages for two minutes. The 18% was the growth of short runs
to their peak RSS, on a host where a first touch is slow. A profile that starts 5 s into a live run had 0.3%, although on another host and after the
first three changes. So the pool saves only the allocator's own work.

**Placement does not limit 16 threads.** 45 million events from files took 3.6 to 4.1 s. In most quarter seconds 13 to 14 threads were busy, the busiest
shard worked for 2.1 s, and the engine's mutex was held 55% of the time. But the same work cost 45 CPU-s, against 29 on 4 threads, and nearly every
operator slowed alike (sessions 4.4 to 7.4 s, the combiner by item 1.35 to 2.1 s). That points to the shared L3 cache and memory, or to virtual cores
that share physical ones; no counters were available to tell. None of these helped beyond the noise: 2.5 instead of 1.5 times the needed shards
(4.31, 4.20 s), 24 instead of 11 epochs in flight (3.67, 3.68 s), four times the firing budget (3.57, 3.87 s). With threads that busy, progress for each
operator instead of each stage cannot gain much on one node. It was not built, and 100 nodes were not traced.

## Roofline

One *live* job alone, before the pool, on the machine without AVX-512: 1,010 ns per event. Shares are summed from the 75 largest symbols.
The bounds are those of `bench/roofline` and of the design, from another machine.

| Stage | ns | Bound | What is left |
|---|---|---|---|
| Receive from the broker | 50 | | |
| CRC, LZ4, record headers | 150 | | liblz4 takes 120. A decoder of our own was not tried: compression stays one library call. |
| JSON | 130 | 98 | |
| Concatenate, hash, partition, encode, decode, merge, with all of `memmove` and `memset` | 130 | 11 for three columns | Four order columns for each row and exchange; the copy from chunks into batches |
| TCP between nodes | 45 | 35 for about 50 bytes | |
| Key to slot | 185 | 30 for three lookups | Each event is looked up in about ten tables. Combiners with a common key prefix could share one lookup. |
| Allocator | 58 | 0 | |
| Accumulators, expressions, ranking, output, the rest | 260 | | |

The target needs the key lookups and the tail to shrink too: the exchange is no longer the largest part.
