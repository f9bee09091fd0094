# Why the main job costs more than its probe

## Problem

The target is 0.55 times the CPU of release 0.3.0. A probe does all of the job's operator work and routing in 85 ns per event, and the engine takes over 400.
We looked for one structural difference to remove, and found none that is worth more than a few percent. **The target is missed.**

All figures are ns per event from `perf`, on a 32-core EPYC of family 26 **at a load of 20 to 130 from other work**, with unchecked output. Variants of one
comparison read one live topic at the same time. [release-comparison.md](release-comparison.md) has the runs on an idle machine.

## The whole benchmark by call stack

Earlier profiles covered the steady state, by function. This one covers all 42 million events from start to stop, at commit `9865044f`.

| Work | ns | In the probe |
|---|---|---|
| Checksum, LZ4 and record headers | 115 | 77, LZ4 only |
| JSON, watermarks and segments | 122 | 56 |
| The source's task: joining chunks 25, exchanges 46, transforms and the rest 41 | 112 | 85 with the next three rows |
| Key lookups | 118 | |
| Decoding and merging runs, and folding | 142 | |
| Firing, rolling up and flushing combiners | 49 | |
| Engine events and the audit trail on workers | 45 | Absent |
| The fetch loop | 75 | Absent |
| Snapshots, staging, the store, publishing and other blocking threads | 86 | Absent |
| The event thread, with TCP between nodes | 84 | Absent |
| **Total**, of which first touches of pages are 63 | **948** | |

So 527 ns lie outside operators and routing, and 0.55 times the total is 521. Even free operators would not reach the target. One node, which has no exchange, costs 0.79 times as much as three.

A copy between cold buffers takes 8 ns for each cache line, and reading a cached line 1.7. Five other loops, with streaming, write and non-temporal prefetches at
two distances, took 7.7 to 9.3. Only fewer cold bytes help.

## Changes

One pair of runs had all of them: 949 to 903 ns, and a peak RSS of 2,360 to 1,830 MB. Each gain below is that of the functions that the change affects. About 2 ns is noise.

| Change | By itself | Decision |
|---|---|---|
| No pool of fetch buffers, and no encoding buffers kept for each sink | Clearing new pages: 134 to 113. The two were not separated. On a backlog, the peak RSS stayed at 2,030 MB. | Kept |
| Wait for up to 8 MiB of a Kafka response before reading it | Kernel time of blocking threads: 88 to 82. We had expected 20 less. | Kept |
| Join the results of a transform that keeps at most an eighth of its rows | Allocation, codec and unclassified functions: 132 to 125, together with the next row | Kept |
| Format the sinks of late records once for each combination | At most 4 | Kept |
| Compile the pattern of topic names once | 3.3 to 0.1, all at start-up | Kept |
| Vector passes in `FindSegments` | 3.6 to 1.5 | Kept |
| `SO_RCVLOWAT` for the remainder of a chunk between nodes | Event thread: 69.4 to 68.8 | Rejected |

Sparse results are joined only where the source's batches follow each other in canonical order. A combiner takes the last watermark of a batch for its greatest, so
batches that are ordered only internally must stay apart.

A later run compared two more pairs of changes with those above. Its producer fell far behind, so its epochs were small. Without first touches, the unchanged job cost 880.

| Changes | ns | Note |
|---|---|---|
| Encode the local share of an exchange like the remote ones, and filter for sparse combiners in the source's task | 878 | Copies and lookups fell by 8, and the codec rose by 9. |
| Epochs of up to 262,144 rows, and a block pool of 192 MiB | 880 | The allocator fell by 4. The run says little about the epochs. |

## Not built

The gains are estimates from the profile.

| Design | Gain | Obstacle |
|---|---|---|
| Keep batches compressed until their step, and decode them into the routed batch | 60 to 70 | A report lists each step's watermark, which comes from the decoded event times. Batch headers give only the cut. Watermarks would need a second round of the protocol, and errors and malformed records another path. |
| All aggregates of a key in one record on its owner | 40, by the probe, and part of the 49 for roll-ups | A hot key's rows all go to one node, and the stored state needs a migration. |
| Dictionary codes for short strings, and timestamps of 8 bytes | About 25 | Every kernel, codec and key table reads these elements. |
| [Profile-guided optimization](profile-guided-optimization.md) with ThinLTO | 10 to 35 | The profile must follow the last change of the hot code. |

Together they would give about 0.8 times the release.

## Other workloads

`nested`, `arrays-json` and `window-join` were profiled again and not changed. Their largest functions of ours are `JsonIndex::Build` with 16%, `PackContainer` with 21% and
`TakeRows` with 3%. Without a load step, DuckDB took 8.1 CPU-s on `nested` as it does with one, and 2.8 instead of 2.1 on `window-join`, in one run each.
