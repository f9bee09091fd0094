# The cost of the exchange, on 3 nodes and on 100

## Problem

Of the main job's 794 ns per event, 161 went to copies, hashing, the codec and allocation, and 51 to TCP between nodes. A probe routes the
same rows in 13 ns. On 48 machines one query, `exchange_1s`, halved the rate.

By caller, in one live profile of 781 ns:

| Work | ns | Note |
|---|---|---|
| Joining decoded chunks into source batches | 19 | 137 bytes for each event, read up to a second after they were written |
| Encoding: gathers, string copies, packing | 20 | 40% of `WriteColumn` waits for the load of a gather |
| Hashing and selecting | 15 | |
| Merging received batches, with their order columns | 17 | A third of it in the merge by rows, although the runs were long |
| Decoding | 10 | |
| Gathering the local third | 5 | |
| Allocator and column objects | 45 | No caller has more than 4.5 |
| TCP | 51 | Copies are 10, wake-ups 15 |

Apart from TCP and the allocator, no item exceeds 3% of the job.

## Method

*Live*: six or seven variants at once on one topic of 2 million events per second, each on 3 nodes of 2 threads, on an otherwise idle 32-core EPYC.
Their totals vary by 10%, so the figures are profile samples of 10 s, scaled to 170 ns for LZ4 plus JSON. *100 nodes*: three variants at once on that
machine, each 100 processes with a generator of 2 million events per second. The output of these runs was not checked.

## Rows

Copies, hashing, codec and allocation together, in ns, for three *live* rounds:

| Change | Before | After | Decision |
|---|---|---|---|
| Decode each run into its place in the merged batch, and give runs to the batches that lack them | 147, 147, 172 | 138, 145, 152 | Kept |
| Move up to 8 pooled blocks under one lock | 138, 145, 152 | 141, 142, 146 | Kept: the allocator alone fell by 1.2, 1.5 and 1.4 |
| Vectorize the check of string sizes and the filling of order columns | 141, 142, 146 | 136, 141, 146 | Kept, but within the noise |
| Idle combiners in the source's task | 136, 141, 146 | 134, 142, 143 | Rejected: key lookups rose by 14, 12 and 17 |
| 4,096 instead of 2,048 rows for each target | 136, 141, 146 | 130, 139, 143 | Rejected: TCP rose by 2, 1 and 4 |
| 1,024 rows (two rounds) | 127, 141 | 153, 155 | Rejected |

The local third of `exchange_1s` had no runs, and one such batch sent its whole epoch through the merge by rows.

## Sockets

| Change | *Live*, network thread, ns | 100 nodes, CPU-s per million | Decision |
|---|---|---|---|
| None | 44.5, 48.3 | 4.03, 3.69, 3.77 | |
| Sockets on the event thread | With the other threads' kernel time: 59.5, 63.7 to 46.3, 48.4, less 4 that moved to another stage | 3.62, 3.32, 3.43 | Kept for up to 2 workers; more were not measured |
| Reno instead of the host's BBR | 39.0, 40.5 | | Kept for loopback only, so separate machines gain nothing |
| Chunks of 1 MiB instead of 256 KiB | 43.2, 43.9 | | Rejected: a heartbeat would wait four times as long on a slow link |
| Holding data for its progress up to 512 KiB instead of 32 | | 4.04, 3.60, 3.69, with 15% fewer packets | Rejected: up to 30 MB more on 1,000 nodes |

## The busiest node

These are single runs of 36 processes at 900,000 events per second, on a machine with a load of 60 to 100.

| Change | Most bytes received, MB/s | Busiest node against the median |
|---|---|---|
| The ring divided by order key (`EpochSpan`) instead of by watermark | 13.1 to 6.6, with a median of 4.8 | 1.37 to 1.14 |
| One key has 70% of the rows: all of the changes to rows, the ring, and the choice of runs for each target | 40.4 to 33.4 | 2.43 to 2.03 |

The ring's boundaries assume equal partitions. Rows for each partition in the reports would level it under any skew. Sending a relay
the rows of all its ranges in one batch matters only after failures, and was not measured.

## Not built

- **Dividing a hot key's fold.** Its owner spent about 100 ns for each hot event, down from 134. At 2.8 million rows per second that is 0.3 cores.
- **Combining the order-insensitive calls of a keyless aggregate.** In `exchange_1s` it removes the price, 3 of about 11 bytes. The time, the score and the
  position still travel, and the state would need a migration.
- **Routing chunks without joining them.** Halving the batches costs 20 ns, as much as the join, and a chunk is much smaller than that.

## Wrong guesses

- Removing a copy was expected to gain tens of nanoseconds. Copies of cached rows are nearly free. The likely cost is the first touch of cold ones,
  which the probe does not have.
- Combiners in the source's task had already lost twice (`data-path.md`, `thread-scaling.md`). The profile now shows why: what the columns
  gain, the key tables lose.

## What is left

At the same total rate, 100 processes cost 3.4 CPU-s per million events and 3 cost about 1.0; the target is 1.15 times. The busiest node has 1.6 times the
median. At 20,000 events per second, a node's fixed costs and its partials dominate: it sends 260 packets a second, and a combiner sees most keys once.
The next steps are fewer messages (pings to peers that have just sent a frame, progress for exchanges that have no rows) and fewer partials.
On 3 nodes, narrower columns come next: three short strings and a timestamp are 64 of a row's 137 bytes.
