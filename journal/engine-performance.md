# The engine's share of the CPU

Vireo at scale 0.1 from files (18 million events), 4 threads, on an 8-core AMD EPYC virtual machine with 1 MiB of L2 per
core and an L3 that other tenants share. Figures are CPU ns per event for the whole process. Runs of one binary differ
by about 10%, and the first run after an idle period by up to a factor of 2, because the host has taken back free pages.

## First profile: about 1,020 ns

The stage-by-stage roofline says 370 ns. The gap was not instructions but memory: with 256 partitions each holding a
chunk, decoded rows leave the cache before their epoch is cut, and an epoch's columns leave it before operators read
them. `ConcatenateSlices`, which the roofline puts at 9 ns for three columns, took 85 ns for fourteen.

| Change | Runs | Gain by itself |
|---|---|---|
| Before | 1,018, 1,059 | |
| Copy the slices into a scratch buffer with prefetch and then gather, instead of scattering into the cold result; prefetch long strings when hashing | 957, 889 | About 110 ns. The concatenation fell from 8.5% to 4% of the profile. `HashKeys` stayed at 5.5%, so the guess that string pointers caused its misses was wrong. |
| Huge pages in the allocator | 901, 874 | About 35 ns here, for 100 MB of RSS. A window join with large state went from 160-220 to 85 ns per row. On at limits of 2 GiB and more. |
| Never return memory to the kernel | 920, 893 | None. Rejected. |
| Reads of 256 KiB instead of 128 KiB | 912, 838 | About 30 ns: half as many allocations and slices. |
| One session shard instead of two | 914, 845 | None: the split costs as much as the smaller tables save. Rejected. |
| Epochs of 131,072 rows instead of 32,768 | 702, 735 | About 160 ns |

The last result was the opposite of the expectation, which was that small epochs would stay in the cache: 8,192 rows
measured 965 ns and 16,384 measured 1,136. No epoch stays in L2, since operators run on other cores. A large one instead
lets each operator's busy keys stay cached for longer, and divides the cost per slice and per task.

For the same reason live epochs are as long as the commit delay allows: a tenth of the checkpoint interval.

## What remains outside the operators

| Stage | Share |
|---|---|
| JSON decoding, with splitting and the outlier lookahead | 14% |
| Writing output twice, to the store and to the sink; mostly the kernel zeroing new pages | 6% |
| Ordering and assembling epochs | 6% |
| Reading from the page cache | 4% |
| The allocator | 3% |

Considered and not built: verifying a file's first record as the rows stream by, instead of scanning 16,384 rows ahead.
The scan covers a quarter of the input at this scale, but costs under 2% of the run and nothing on long inputs.

## Live input

Vireo at 200,000 events per second from the real-time generator source for 20 s, on 3 local nodes, the variants side
by side on a busy machine; CPU-seconds for all nodes, the generator included. At this rate a partition has only a few
records at each wake-up, and the cost per chunk (allocating and freeing its columns, and waking a thread) led the profile.

| Change | CPU-s | Decision |
|---|---|---|
| Before | 20.0 | |
| Read a partition that has caught up once per epoch, not at every wake-up | 14.5 | Kept. A node's report for an epoch is made at that time anyway. |
| Also keep freed pages for 1 s instead of 25 ms | 14.6 | Rejected: half the page faults, the same CPU, 100 MB more RSS. |

## Threads, the allocator, and a second attempt at the cache

These runs were on a 32-core AMD EPYC (Zen 5) virtual machine that other work kept busy, on cores reserved for them.
One binary varied by 15%, so variants ran alternately or at the same time, and were compared function by function
in ns per event. One core copies about 6.5 GB/s there, and a page that the host has taken back costs ten times as much to
zero as one that it has not.

### The mutex

On 12 threads a trace of the tasks showed them 90% busy, but the process used 8.3 cores. Of 18,000 context switches,
14,500 were workers asleep on the engine's mutex. It was held for only 4% of the CPU time, but that is half of the wall
time on 12 threads, and finding and applying a cut holds it for over a millisecond.

| Change | Wall time, s | CPU ns | Decision |
|---|---|---|---|
| Wake threads after releasing the mutex, and cache each chunk's first key | 1.98, 2.06, 2.41 | 847 to 1,001 | Kept, but no visible gain |
| Also no extra epochs for firing while two are in flight | 2.09, 2.09, 2.15 | 859 to 892 | Rejected. The guess that they crowd out epochs with input was wrong: 25% fewer epochs, the same time, 80 MB more. |
| Also read further ahead with more threads | 2.03, 2.04, 2.10 | 852 to 892 | Rejected |
| A worker leaves its event to the thread that holds the mutex | 1.61, 1.65, 1.77 | 772 to 803 | Kept |
| Three queued reads per thread instead of one, measured with the limit on firing epochs | 1.48, 1.55, 1.65 against 1.64, 1.66, 1.70 | 723 to 798 | Kept |

### The allocator

mimalloc gives each thread a heap. Chunks and epochs are allocated by whichever worker is free, so every heap grew to the
peak, and returned and refaulted its pages in between.

| Allocator | Peak RSS, 4 threads | Page faults | In the allocator, ns | Peak RSS and CPU ns, 16 threads |
|---|---|---|---|---|
| mimalloc 2.0.9 | 600 to 640 MB | 80,000 | 44 | 1,100 MB; 1,122 and 1,307 |
| tcmalloc (gperftools), which does not request huge pages | 380 MB | 95,000 | 60 | |
| jemalloc 5.3, an arena for each thread | 520 MB | 42,000 | 40 | |
| jemalloc, one arena | 355 MB | 20,000 | 52 | |
| **The same with large thread caches and a slow decay** | 390 MB | 2,200 to 25,000 | 35 | 645 MB; 1,002 and 1,003 |
| The same with larger slabs | 430 MB | 12,000 | 25 | |
| The same with larger slabs and still larger caches | 590 MB | 22,000 | 17 | |

The last two buy 1 to 2% of the CPU with memory that a node at a limit of 128 MiB does not have.

### Cache-sized batches within a large epoch: failed

Assembling an epoch costs 80 ns per row, and its transforms read and write columns that are in no cache. The idea was to
gather 4,096 rows at a time, run the transforms on them while they are in L2, and give each operator its batches one after
another, so that its state would stay cached as it does with a large epoch.

| Variant | CPU ns, four runs on a separate 8-core machine |
|---|---|
| One batch for each epoch | 762, 785, 838, 1,017 |
| 16,384 rows, gathered straight from the chunks | 819 to 887. At 4,096 rows the gather alone took 135 ns. |
| 4,096 rows, through a scratch buffer | 793 to 918 |
| 8,192 rows | 812 to 853 |
| 16,384 rows | 798 to 818 |
| 32,768 rows | 709 to 926 |

The transforms gained a few ns, and the allocator and the short copies lost more. A row's 190 bytes must come from
memory once and return to it once, which is 58 ns at this machine's bandwidth, so only narrower rows could gain much.
Non-temporal stores in the gather gained 7 ns and were not worth code for one instruction set. Epochs of 262,144 rows
gained about 3%, within the noise, for 110 MB.

### No sort for combiners and sinks

If a table's rows only reach combiners and sinks, each decoded chunk is routed as it is. Copying JSON to JSON fell from
1,700-2,700 to 1,480-1,810 ns and from 560 to 365 MB. In Nexmark q5 the sort and the gather, 5% of the profile, disappeared,
but five runs each did not separate the totals (264 to 299 ns against 261 to 292).
The first version concatenated small chunks without sorting them. Combiners had just begun to take a batch's last
watermark for its greatest, and 8 of 1,000 simulated schedules gave wrong rows. Each batch is now sorted.
