# Running on 1,000 one-core machines

## Problem

The grid exchange and the control tree had only been simulated, and nothing had run on more than six machines. The target
is Vireo from the generator at 20,000 events per second and machine, on 10, 100 and 1,000 machines.
[docs/scaling.md](../docs/scaling.md) has the method and the final figures.

The machines are virtual, and their packets pass through a tunnel process on the same core. A first profile showed what that
changes: a packet and a first-touched page each cost several times what they do on the development machine, and the tunnel
uses more CPU than Lockstep does.

There was one chance at 1,000 machines, so the order of work was: arithmetic for whatever concentrates on one node, runs on
10 and 100 machines, and a rehearsal with 936 processes on 72 cores.

## Found by arithmetic

These were built before the first run, so none has a figure of its own from before the change.

| Bottleneck at 1,000 machines | Options | Choice |
|---|---|---|
| `exchange_1s` sums a DOUBLE over every row in order: 20 million rows per second into one core, which was later measured to take about 6 million | Distribute by window; merge on other nodes and send bare values; sum speculatively within a binade; move the state instead of the rows | Move the state (`OperatorRing`). By window, one node still gets a whole second, about 3 GB, and only the epochs in flight overlap. Bare values are still 180 MB/s into one core. The binade method needs a second round and a fallback, and covers only sums. In the ring only the fold is serial, about 10 ns a row. |
| 3 GB of parts and 25,000 sink files per checkpoint; a MinIO core takes about 4 ms a request | Distributed MinIO; combine output along the tree; independent servers | Independent servers, chosen by node index (`sharded_store.cpp`). Erasure coding multiplies each write, and the tree would send all output over the network once more. The first version put a whole sink on one server, which would have had 900 writes at once, and hashing file names would have connected every node to every server. |
| Publishing read each sink's segment back, and a restore read each block separately | Coalesce ranges; cache parts | Cache parts (`part_cache.cpp`). One mechanism removes both, and a node that keeps its index restores without a request. |
| Each node pinged 60 peers four times a second, and listed the log once a second | | Four pings a tick besides the tree's, and 32 probes a second in the whole cluster. |
| Removing a member shifted every later index, and so every column of the grid | | The last member takes the free index, and groups have a fixed size. |
| The first node to report a dead peer was blamed at the next death | | A report counts against the reporter only if the suspect turns out to be alive. |
| The leader got the busiest partition, 160,000 events per second | | Ties go to the last node. |

A single key cannot be helped in the same way: the busiest bidder has 7% of the rows and a DOUBLE sum. With all rows under
one key, on 7 machines, the owner took 3.7 million rows per second in about 60% of its core. At 1,000 machines it gets 1.4
million.

## Found on 100 machines

| Symptom | Cause | Change |
|---|---|---|
| The leader had 1,343 sockets | Each sink kept its own connections to each server | One pool of 64 handles for the process: 114 TCP connections. The first count included two local sockets per curl handle. |
| `run --nodes 3` failed with a corrupt log entry | My pool: forked children inherited the parent's idle connection and read each other's responses. It was on the main branch for 17 minutes, because I had not run the S3 tests. | A child starts with an empty pool. |
| The tunnel used 12% of a core and libcrypto 2% | TLS sent each record as a packet, and an epoch without rows cost 36 frames every 150 ms | `TCP_CORK`, and 40 ms between epochs per unit of `sqrt(N)` instead of 16. Together with the change to jemalloc and the faster encoder, a machine went from 0.33 to 0.28 cores; they were not measured apart. |
| The watermark advanced by 1 ms per epoch for a minute | A buffer that was full of rows far above the cut read its slowest partition only when no row lay below it, so each epoch passed one of the 4,096 partitions. I first suspected the batch size and the outlier rule. The cause was inferred from the counts, not reproduced apart. | It reads on until it has half a batch. It has not recurred. |

The DOUBLE was 8 of the 22 bytes of a row for the busiest key and for the ring. One that came from decimal text now takes 3.

## Found in the rehearsal

Thirteen processes per core make every timeout marginal, which made this a good test of what happens after a false one. It
took four attempts.

| Attempt | Result | Cause | Change |
|---|---|---|---|
| 1 | 40 s and three terms to form; after one exclusion no leader lasted, and no checkpoint was saved | Nodes without a view polled the log four times a second. MinIO served 600 requests a second, so appends took longer than the lease. | A slow poll delays the next by up to 40 times its excess over 150 ms. The lease grows with the node count, which the log entry now has. |
| 2 | Formed in 12 s and one term; then 30 restarts in 12 s | Views changed faster than they spread, pongs from the previous view did not count, unanswered pings were repeated, and each restart queued 31 manifests of 1 MB ahead of the leader's pings. | A pong from any view ends silence, the manifest is compressed, and failures within 2.5 s share a restart. |
| 3 | A restart every few seconds | 110 TLS handshakes per process delayed pongs beyond 6 s, and during the restarts idle links closed, so the handshakes were repeated. | Timeouts grow with the number of recent views, and idle links last 90 s. I also lowered the processes' priority below the tunnel's, so the two effects are not separated. |
| 4 | Committed throughout, also after kills | | |

The price is slower detection of a silent failure in clusters above 224 nodes. A closed connection is still noticed at once.

## Direct or grid exchange

Each run is 75 s of live input at 22,000 events per second and node, measured from submission to the end. `grid_min_node_count`
was overridden in a local build. There is one run of each. The pair of 36 ran at once on different machines, and the pair of 17
one after the other on the same.

| Nodes | Exchange | CPU-s per million events, process | The same, whole machine | Frame bytes per event | Connections per node | CPU-s of the busiest node |
|---|---|---|---|---|---|---|
| 17 | Direct | 6.50 | 13.4 | 101 | 71 | 15.9 |
| 17 | Grid | 6.25 | 12.0 | 160 | 54 | 13.8 |
| 36 | Direct | 6.24 | 15.6 | 126 | 115 | 22.9 |
| 36 | Grid | 6.29 | 14.0 | 221 | 66 | 14.0 |

I expected direct to win at 17, with 37% fewer bytes. It does not: packets cost more than bytes, and direct has no ring, so one
node gets every row of `exchange_1s`. The process figures differ by less than the machines do. The grid stays the choice from
17 nodes on; below that a node has at most 15 peers, and the grid was not measured. The only direct run on 90 nodes hit the stalled watermark
above, so it has no figure per event. It does show the cost of frames alone: 9.5 empty epochs a second took 0.57 cores per machine.

## Rows or partial aggregates

The same method on 9 nodes, both at once. For rows, a local build planned every aggregate over the source like an
order-sensitive one: one exchange per distinct key, folded by the owner.

| Exchange | CPU-s per million events, process | Whole machine | Frame bytes per event |
|---|---|---|---|
| Partial aggregates | 7.32 | 13.6 | 105 |
| Rows | 8.00 | 14.7 | 174 |

The margin is small because sessions and DOUBLE sums send rows in both. Partials stay the default. They matter more as the
cluster grows, because with rows the owner of `(US, mobile)` would get 16% of all events.

## On 1,000 machines

The control plane held: 900 nodes formed in about 17 s and one term, no node was excluded falsely, and each of 13 kills cost one
restart. Throughput did not: 17.0 million events per second of 20, and 16.2 of 18 in a second run.

No node was saturated. The median machine was 38% busy and the busiest 64%. The rate alternated between about 30 million for
two seconds and almost nothing around window ends and checkpoints. So I take the limit to be latency: three epochs are in flight,
and each passes four hops that wait for the slowest of 900 unequal machines, and a ring of 16. That is an inference; there was no
time to trace an epoch.

| Tried | Reason | Result |
|---|---|---|
| `--batch-size 400000` instead of 131,072 | The busiest partition limits an epoch to 0.8 s of input | No gain that could be told from two kills, and checkpoints of up to 10.9 s. |
| `MALLOC_CONF=dirty_decay_ms:-1` | With that batch size, the busiest node spent 26% of its core on clearing huge pages | No gain with the default batch size: 7.35 CPU-s per million events against 7.57, and the same rate. |

Not tried, in the order in which I would:

1. More epochs in flight on a grid. It lengthens the wait of a checkpoint behind a backlog, so it needs the next item too.
2. A checkpoint's epoch without input of its own, and combiners that a checkpoint need not flush.
3. Fewer key groups and no relaying for the nodes with the busiest partitions and keys.
4. Joining through a relay. Every node connects to the leader once, which gave it 1,865 connections.

Two mistakes in the measurement. The summary first divided CPU time by the offered rate, which made a cluster that was
behind look cheaper (5.9 instead of 7.6). And a run of 90 s that was meant for a full comparison with one node was lost, because
that node's disk filled during the final flush.

## Keeping 100 machines busy

The limit on 1,000 machines should show on 100 at a higher rate. So 90 nodes were offered 7 to 10 million events per second, with a build that logged
the steps of every epoch. Each row is one run, and includes the changes above it.

| Version | Million events per second | Busy, median machine | What the trace showed |
|---|---|---|---|
| Stage barriers | No leader lasted; 6.3 until then | | Every node polled every sink's commit log ([sink-ancestry.md](sink-ancestry.md)). The ring added 0.4 to 2.1 s to a full epoch, and 9 of 38 epochs took no input because some shard was overloaded. |
| Credits ([flow-control.md](flow-control.md)), and the leader extends the commit logs | 6.1 of 7 | 45% | |
| The ring on its own thread; overloaded shards keep firing | 7.4 of 10 | 54% | The last report waited for reads for 45 of 72 s, and for credit for 4.5 s. Two full epochs alternated with three or four nearly empty ones. |
| Reads come first, and go two batches further ahead | 7.7 of 8 | 52% | Not traced. Checkpoints took 7.7 s instead of 5.2. |

The host measured 12 to 20 points more than the machines did themselves. In the third run it had one machine at 98%, whose reads the last report
waited for most often. Every node gets the same share of the work, so weights from measured speed are the next step; they were not built.

A wrong guess: after two restarts, the job stood still for 13 s each, which looked like a fault of the restore. The seed had gaps of 47 and 66 s in two sparse partitions.

## Joining

| Option | Outcome |
|---|---|
| Close the connection after the join | Rejected on paper. The leader still makes every handshake. |
| Join through an object in the store | Rejected on paper. It does not show that the node reaches any member. |
| Contacts in the log | Chosen. At a cold start there are none, so a new node proceeds with a probability of 1/32 at its first poll, which doubles with each poll. |

The simulator's bound on links used to start 15 s after the joins. It now covers them: at most 35 links on 100 nodes and 55 on 200.
A cold start of 400 nodes reaches 80 to 91, and so exceeds the bound of 80 in three of four seeds. With probabilities of 1/36 and 1/6 it reached 102.
