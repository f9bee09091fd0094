# Spilling and the memory limit

## Problem

State of 5 times `--memory-limit` may cost twice the CPU, RSS must stay within 25% of the limit, and a DOUBLE sum must
keep its bits. All figures are from a 32-core AMD EPYC machine at a load of 30 to 110, so single CPU times vary by a third.

## Designs

`experiments/state_designs/key_value_spill.cpp`, which last runs at `b50ee8b`, sums a DOUBLE by Vireo's skewed user id on one thread, with memory of a
fifth of the state. All designs gave the same bits. CPU-seconds without decoding, one run each, files in the page cache:

| Design | 10 million events, 60 MiB of state | 48 million events |
|---|---|---|
| All in memory | 0.9 | 4.9 |
| **Snapshot and log**, the default: a range of keys is replaced by its operator's snapshot, later rows are logged, and both are loaded together | 10.9 | 31.9 |
| Embedded key-value store: RocksDB 7.8, one read and one write for each key of a batch | 127 | Stopped after more than 800 |
| Sorted runs merged at firing: RocksDB merge operands, without partial merges, which would change the bits | 74 | Not run |

RocksDB had no WAL and no compression, Bloom filters outside its budget, and the whole limit for its buffers and cache,
while the engine's state gets under a fifth of so small a limit. It was not tuned further. The log also needs no code in
any operator. I had expected it to stay within twice the CPU here; with these short keys an update in memory takes
100 ns, and with decoding the ratio is 4 to 5. It is about 2 where rows are wide (docs/memory.md).

Its weakness is a job that updates all its keys all the time. Vireo at scale 1 and 128 MiB logs 5.7 rows for each event,
because each flush of a small combiner goes to up to 18 spilled consumers, in entries of a few hundred rows.

| Change, on 6 to 8 s of Vireo at scale 1 unless noted | Effect |
|---|---|
| jemalloc with no decay delay above 85% of the limit | 85 CPU-s and 3.6 million page faults, against 33 CPU-s and 160 MiB with no control at all |
| Purge once when the limit is reached, and 48 instead of 32 MiB set aside | 39 to 54 CPU-s, 0.3 to 0.7 million faults |
| Flush the thread caches, which held 30 MiB, at every sample | 0.85 to 0.46 million faults; dropped |
| Objects over 1 KiB bypass those caches | 0.85 to 0.15 million faults, 67 to 42-56 CPU-s. From the start it cost a job that does not spill 25%, so it begins at the first purge. |
| Flush a thread's cache after each blocking task, because idle threads kept theirs | Vireo at scale 0.1 without a limit and with a checkpoint every 100 ms: RSS from 485-508 to 355-380 MiB; CPU within the noise |
| Combiners keep half of the budget | About 10% less written; CPU within the noise |
| Fragments four times as large, or a larger share for epochs | Within the noise; dropped |
| Fewer epochs and loaded fragments at once when memory is small | A window join on 20 threads: 43 to 16 CPU-s |
| Replay a log when it would double the state, not add half | `double_sum`: 2.0 to 1.66 GB written, 14.3 to 9.1-11.1 CPU-s. A later series was no faster than before, so only the bytes are certain. |

Vireo still takes about 5 times the CPU, and its profile is flat. Logging a source row once for all consumers, instead of
their partials, is the next thing to try.

## State that no key divides

An interval join, a reference subtree, a hot join key and one huge group used to fail the job.

| Option | Verdict |
|---|---|
| Spill code in each of them | Not built. The reference operators would need it too, and a `LISTAGG` result must still pass through the sink. |
| Shard the interval join | Not built. A very late row depends on when any key's timer last fired, which needs a second exchange. |
| Protected pages and a SIGSEGV handler | Not built. It bounds RSS exactly, but a system call on such a page fails. |
| **Allocate from a shared mapping of a spill file, and unmap its pages at the limit** | Built, behind `operator new` |

- With the default readahead, 300 random accesses mapped 200 MB, because a fault maps a whole large folio. With
  `MADV_RANDOM` they map 20 MB. A random read then costs 9 µs, a read and write 14 µs, and a new page 6.5 µs.
- A thread that samples RSS every millisecond was not enough: at a load of 44 the interval join reached 326 MiB. With a
  timer signal that makes the faulting thread evict for itself, it reached 133 MiB.
- Appending costs 2 to 3 times the CPU, and random access about 30 times: each miss maps 16 pages, which pushes the
  indexes out. Keeping indexes in ordinary memory would need operators to mark them.
- No run had a page cache smaller than the spill files. Each miss is then a synchronous read of 4 KiB.

The same heap catches any allocation beyond the limit. Keys of 3,000 bytes computed from rows of 60 took 358 to 378 MiB
at first, 132 to 137 MiB with paging at 2 to 2.6 times the CPU, and 116 to 118 MiB at 1.1 to 1.4 times once batches were sized by
the widest computed row.

The test's cap is `RLIMIT_DATA`, which needs no privilege. It counts mappings, so the test makes stacks small and has
jemalloc unmap what it frees. A control group would also count the page cache, and was not tested.

The fuzzer's limits were 128 and 256 MiB, far above its kilobytes of state. With 1 to 512 KiB, 68 of 300 jobs spilled.

## What exceeded the limit

The first runs at 128 MiB, with 4 million events and 300 to 700 MiB of state, took 135 to 199 MiB.

**The allocator.** mimalloc, which was used then, postpones returning a segment's free pages with every further free. Five operators, 2 million events:

| Setting | RSS, MiB | CPU-s |
|---|---|---|
| Default | 142 to 181 | 3.5 to 4.4 |
| No segment cache | 131 to 174 | 2.6 to 5.4 |
| That, and a fixed delay of 10 ms | 117 to 134 | 4.2 to 5.9 |
| No delay | 106 to 111 | 5.8 to 8.5 |
| Chosen: no delay only above 85% of the limit (1.6 million events) | 113 to 138 | 2.2 to 5.2 |

The rest was found one at a time, at a limit of 128 MiB:

| Cause | Change | RSS before | After |
|---|---|---|---|
| A reference operator's size omitted its keys and lagged by half, and a log expands tenfold in it | Count keys, extrapolate, and weigh logged rows | 136 to 244 | 109 to 135; 176 with large distinct sets |
| One epoch's rows become 3 KB each in a reference operator | Epochs of an eighth for such jobs | 115 to 149 | 99 to 112 |
| A combiner's flush copies all its state | Flush at an eighth of the state budget | up to 152 | up to 134 |
| 40 sinks each build a file after a checkpoint | Admit publishers by bytes | 164 | 116 |

Blocks of 16,384 instead of 65,536 groups, files of 8 instead of 32 MiB, and 32 MiB set aside for code were not measured alone.

Wrong guesses:

- That Vireo's excess came from its epochs. With batches of 1,000 rows it took 118 MiB instead of 121. Sampling RSS
  showed a spike after each checkpoint instead.
- That each logged row creates a group. For repeated keys that loads too early, so the growth per row is now measured at
  each replay. It gained little: Vireo at scale 1 wrote 13.2 instead of 14.1 GB, and at scale 0.08 no less.
- That a backfill's memory grew with its backlog. `getrusage` had reported the peak of the test process, from before `exec`.

## Without memory pressure

Six million groups have 237 MiB of state and took 731 to 935 MiB. Holding at most 64 MiB of snapshots, with the rest in the
spill file, together with store objects of 16 instead of 32 MiB, gave 614 to 658 MiB. Smaller blocks and files gave 557 to
594. Vireo at scale 1 went from 2,547 to 1,985 MiB. Huge pages cost about 100 MiB of the rest and the allocator's delay
about 150; without the delay the job took 7.2 CPU-s instead of 4.2, so both stay.

## Checkpoints during a burst

Each checkpoint wrote all unfired groups of a firing window again, so its delay was 67 to 122 ms in the median of a run,
and at most 140 to 392 ms. The window no longer changes, so its blocks are now reused: 12 to 58 ms, and at most 63 to
93 ms. The first checkpoint of a burst and any compaction still copy all that remains on the data path. Copying on the
thread that writes to the store should remove that, and was not built.

## Due times

A spilled fragment was loaded at intervals just to ask whether it had results, and held the watermark in between. It now
records its operator's next fire time, and lowers it by the earliest window of each logged batch. Processing logged rows in a
scratch instance would have needed no operator code, but costs as much as not spilling; it was not built.

This helps live jobs with long windows. It should not change the benchmarks above, which end before the first poll and load because
their logs grow, and it was not timed. Vireo at 128 MiB, before the change, took 197 CPU-s against 40 to 42 without a limit
and wrote 8 GB. No function had over 3.3%: splitting by key group and gathering rows had 3% each. Partial aggregates
merged at firing were not built.

## Input buffers

One run each on a busy machine.

| Input | Change | RSS before, MiB | After |
|---|---|---|---|
| 720 zstd files of consecutive hours, limit 256 MiB | Decompressors in an LRU cache | 1,086, at 8.7 CPU-s and 3.8 s | 98, at 11.8 CPU-s and 9.2 s |
| 1,024 Kafka partitions with lz4 batches of 900 KB, limit 128 MiB | Fetches beyond a share spill, and large batches are split | 296, from an earlier run | 107 |

Eviction alone is quadratic when files are read in turn, because a stream restarts at its first byte. Transcoding every
evicted file at once would copy a whole archive of which only the first records were needed. So the first restart is plain,
and later ones read ahead to four times the position. Fetching an evicted Kafka batch again was rejected for the same
reason: each chunk would cost a whole batch on the network.
