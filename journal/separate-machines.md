# Scaling on separate machines

[docs/scaling.md](../docs/scaling.md) has the method and the main figures. Every target was missed, that for 16 machines narrowly.

## Questions

Each cluster was started for one question that processes on one machine had left open. The sizes are machines times cores, without the driver.

| # | Question | Nodes; stores; brokers | Minutes | Core-hours |
|---|---|---|---|---|
| 1 | Four nodes on one machine are 90% busy on a backlog. Are they on machines whose packets take time and cost CPU? | 4x4; 2x2 | 8.5 | 3.0 |
| 2 | Which of reading further ahead, larger epochs and a ring without a grid lifts 16 machines to 20 million events per second? | 16x4; 9x2 | 5.1 | 7.1 |
| 3 | Does a connection of its own shorten the ring's hops, and what is the rate of a whole, checked run? | 16x4; 9x2 | 6.0 | 8.2 |
| 4 | Does the direct exchange beat the grid on 48, and what limits it? | 48x4; 17x2 | 6.5 | 24.4 |
| 5 | Do 24 machines follow 20 million from real brokers? | 24x4; 9x2; 16x8 | 5.2 | 21.3 |
| 6 | Do 90 one-core nodes follow their share of the target for 1,000, through pauses, packet loss and power loss? | 90x1; 10x1 | 10.2 | 17.4 |
| 7 | Is the output right under the faults of 6, and did the store cause its slow recoveries? | 90x1; 17x2 | 7.6 | 15.8 |
| 8 | As 5, with partitions placed by their rates | 24x4; 9x2; 16x8 | 4.6 | 19.0 |

## Options

On 4 machines, a cut's round trip took 34 ms of an epoch's 57, and the full buffers stopped all reads meanwhile. Each variant below is one unchecked run of 10 to 20 s
on a backlog. Only those of one cluster are comparable.

| Cluster | Variant | Million events per second | What the nodes waited for |
|---|---|---|---|
| 2 | Unchanged | 15.8 | Reads, then the round trip |
| 2 | Two more batches of reads, and a grid's queue | 20.7 | The round trip, 70 ms |
| 2 | Also a ring of 4 | 11.0 | The ring's lap, 133 ms |
| 2 | Also batches of 400,000 rows | 22.1 | The bytes in flight on the ring's members |
| 2 | Also CUBIC instead of BBR | 24.0 | The same |
| 2 | The grid, with batches of 400,000 | 14.9 | The same |
| 3 | **Chosen:** reads ahead, a ring, 131,072 rows for each thread, a connection for urgent frames | 21.1 over 40 s | One machine at half speed |
| 3 | Without that connection; without the ring; with CUBIC | 19.8; 16.8; 19.1 | The same |
| 4 | Chosen | 30.7 | Slow machines, a different one each time |
| 4 | Without that connection; with CUBIC | 34.3; 37.6 | The same |
| 4 | The grid | About 32, from one node's rows over 10 s | |

- **The connection for urgent frames shows no gain beyond the noise.** A slow machine limited both clusters that ran it. Measure it again on equal machines, and remove it if it gains nothing.
- The direct exchange beats the grid on 16 nodes. On 48 the runs cannot tell them apart. CUBIC won twice and lost once, and was not adopted.
- Output that waited behind a snapshot's upload probably caused the paused epochs, up to a fifth of the time on 4 machines. The larger buffer was not measured by itself.
- On 48 nodes, live nodes were excluded three times in a minute, each within 3 s of a checkpoint. I infer pings behind rows and uploads. Links outside the tree now get 6 s.
  The two runs on 24 nodes then excluded none; 48 were not run again.

## The bottleneck behind each miss

| Target | Measured | Bottleneck |
|---|---|---|
| 20 million on 16 | 19.7 | One machine was 97% busy, with 17% stolen time, and the median one 54%. |
| 50 million on 48 | 31 to 38 | Three machines had 35 to 42% stolen time. An epoch of 20 million rows waits for the slowest, and a checkpoint took 7 to 10 s. |
| 20 million from Kafka on 24 | 15.9 | Kafka partitions had equal weights, so one node got 1.4 times the input. It also had 31% stolen time. |
| | 14.4 | With weights, the greatest input was 1.02 times the mean. But one member of the ring was 93% busy, and the median machine 44%. One planned move did not help. |
| A commit delay of 30 s through failures | Up to 35 to 43 s on 90 nodes | Not traced with the large store. With the small one, a checkpoint's files were still being published 30 s later, and nodes went into standby for stalled uploads. |
| 40 million on 1,000 | Not run | 48 machines do not reach it, and the slowest of 1,000 would be slower still. |
| 1.15 times the CPU on 100 processes | Not measured again | Nothing was changed for it, and a hot key's fold is still not divided. |

Next: the load balancer goes by the workers' utilization, which was 34% on a node that held up all others. The time that each node withholds its report
(`ReportWaitTimer`) would show it. The ring's members are chosen by position, so no move relieves them.

## Power loss

Besides the nodes of clusters 6 and 7, one machine ran three nodes with a directory store, file sinks and a checkpoint every 500 ms, and lost its unsynced writes seven times.
All 149,260 rows equal the reference's. MinIO never lost power.

## Wrong guesses and mistakes

- I took the ring's serial fold for 25 ns a row, and nearly redesigned the operator. A profile gave about 6 ns; the hops take the time.
- Cluster 1 had one server for data, since the first server of a store takes none.
- The driver's records of cluster 5 exceeded a transfer limit and were lost, so its output is unchecked.
- The digests of cluster 6 began 49 s before the job had finished. They had 41 of 55 million rows, and no sink had too many. Cluster 7 repeated the seed and the faults.
