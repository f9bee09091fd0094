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
