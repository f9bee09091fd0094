# Where the main job's time goes

Commit `d76abf47`. No speed work followed from this yet.

**The job takes 8 times its limit, and its machines mostly wait.** Half of the time goes into publishing, in which the store sends about ten times the size of the output.

## Method

Vireo's 40 queries ran from Kafka to Kafka at full size: 120 s of 2 million events per second (240,007,239 events, seed 510227) in 256 partitions with lz4, across an hour boundary, with a checkpoint every 10 s.
There were 16 nodes of 4 cores, a third of Vireo's 48 machines; 3 brokers of 8 cores, with one replica; and 4 MinIO servers of 2 cores, 3 of them for data. Each sink had 3 partitions.
All were virtual machines with AMD EPYC cores. Their packets pass through a tunnel process on those cores, and the host took up to half of a machine's CPU time, so speeds vary.

`bench/run_cluster_job.py` ran the job live. Three more jobs then read the same topic as a backlog. Times come from the nodes' debug logs, and shares from each machine's `/proc`, sampled twice a second.
The output of the live run (10,074,823 rows) and of the last backlog run (15,849,186) equals that of one node, and 19,671 and 13,928 sampled keys equal the reference's. The other two have only the same row and late counts.

## The limit

| Resource | Count | Least time |
|---|---|---|
| Network | The topic has 31.6 GB. Plain TCP streams from the three brokers to all 16 nodes at once carried 3.43 GB/s. | **9.2 s** |
| CPU | `roofline_probe` took 172, 240 and 271 ns per event on three of the nodes, without LZ4 and with one accumulator. That is 240 million times 240 ns on 64 cores. | 0.9 s |
| Disk | The topic fits in the brokers' memory, and no state spills. | |

The backlog took **73.5 s** in the median run, and 71.2 and 78.7 s in the others: 8.0 times the limit. The nodes used 482 to 513 CPU-s, or about 2.1 for each million events.

## The table

The median backlog run, and the live run. Times of the backlog are seconds since the attempt's start. The shares are of the nodes' cores, averaged over the nodes; "other" is the kernel and the samplers.

| Phase | Half | 90% | Last | Tail | Computing | Sending and receiving (tunnel) | Other | Disk | Taken by the host | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Open the partitions | 0.0 | 0.0 | 0.1 | 0.1 | | | | | | | |
| Read, exchange and aggregate | 32.9 | 33.2 | 33.3 | 0.1 | 19% | 6% | 7% | 0% | 17% | 50%. An epoch waited for other nodes 94% of the time, and for its own input 5%. | All advance in step. One slow machine set the pace: it lost 41% of its CPU time to the host, and waited for its fetches 52% of the time; eleven others did so at most 1%. Input differed by 3% between nodes. |
| Save the last checkpoint, from 35.8 s | 36.4 | 43.2 | 43.4 | 0.2 | 4% | 3% | 6% | 0% | 14% | 73%, for the store, whose servers had 18% of their CPU time left. | Waiting for the store. This phase took 2.7 and 3.2 s in the other runs, but began later. |
| Publish to Kafka | 67.3 | 71.8 | 71.8 | 0.0 | 3% | 3% | 7% | 0% | 13% | 74%, for reads from the store. Its three servers each sent 295 MB/s throughout; the brokers were 6% busy. | Waiting for the store. The same two nodes, one of them the leader, were last in all three runs, with no more stolen time than others. |
| Finish | | | 73.5 | | | | | | | | |
| **Live**, whole run | | | | | 8% | 3% | 5% | 0% | 10% | 74%, mostly for the next epoch's time. It kept up. | |
| Live: publish one checkpoint, median of 15, in seconds after it was saved | 1.1 | 1.6 | 2.0 | 0.4 | | | | | | Saving it took 1.3 s. | |
| Live: publish the checkpoint with the hourly windows | 8.5 | 10.6 | 16.2 | 5.6 | | | | | | | A slower machine: the last node lost the most CPU time to the host, 27% of the run. |

A single request is a window's way from the input that closes it to a `read_committed` consumer. Live, the slowest 1% of the worst query's windows took 21.8 s, the slowest of all 23.4 s, and the hourly windows 17.1 s.
The benchmark prints no median. From the checkpoints, a typical window takes about 8 s: half an interval, 1.3 s to save and up to 2 s to publish.

## What stands in the way

1. **Publishing reads too much.** In its 28 s the store sent 25 GB, although all output of the job is 2.5 GB in Kafka. The cause is not traced; the writers' buffers for merging runs (`run_merger.h`) are the first suspect.
   The nodes are 3% busy, so this calls for fewer bytes from the store, and not for more machines.
2. **Every epoch waits for the slowest node's fetches.** The nodes were half idle while reading, and took 0.9 GB/s of the 3.4 that the network carries. That calls for a change of coordination, such as reading further ahead or moving a slow reader's partitions.

The job was not pushed further here. [separate-machines.md](separate-machines.md) has earlier runs at up to ten times the rate and on up to 90 nodes.
