# Using 16 threads, and the cost of the exchange

## Problem

Vireo reached 26% of linear growth on 16 threads, and the exchange cost 130 ns per event on three nodes.

*Idle* figures are from virtual machines with 32 AMD EPYC virtual cores that ran nothing else; the first was of family 25. Runs of one binary differ by
5 to 15% there. Each run's rows were compared with those of the first run on the same input, and not with the reference. *Busy* figures are from a
machine at a load of 30 to 100, whose output was not compared. Times per task are thread CPU times from a temporary trace of the scheduler.

## The trace

*Idle*, 24 million events from 256 files, after the stages were gone ([flow-control.md](flow-control.md)); ns per event:

| Threads | Read and decode | Order, transform, partition | Sessions | Next five operators | Events | Epochs |
|---|---|---|---|---|---|---|
| 4 | 187 | 84 | 59 | 78 | 16 | 200 |
| 16 | 272 | 160 | 126 | 122 | 32 | 770 |
| 16, with the order of reads below | 269 | 166 | 108 | 98 | 22 | 185 |

**The machine itself scales to 60%.** One process with one thread took 10.6 s and 464 ns per event. Sixteen such processes at once, which share
nothing but the input, took 17.7 s and 684 ns (one run). They have 16 times the state, so this is no strict bound. But decoding, which has no
state, slows by the same factor of 1.45 within one process.

## Changes

| Change | By itself | Decision |
|---|---|---|
| A partition that is behind is read first, and no cut is made for less than half a batch while it is being read | *Idle*, wall s: 1.72, 1.69, 1.74, 1.58, 1.63, 1.54 to 1.64, 1.58, 1.58, 1.55, 1.41, 1.31 | Kept. The busiest partition needs more than its share of the 48 queued reads. |
| A read buffer of 3 batches instead | 1.80 to 2.04 against 1.76 to 1.92, and as many epochs | Rejected. It only filled further above the cut. |
| The same with epochs of 262,144 rows, or with a split at 45% of a thread | 1.77 to 2.03; 1.81 to 1.98 | Rejected |
| Shards divided by their share of the task time | Sessions got 8 to 13 shards in several rounds, and 4 to 13 threads were busy from 0.1 to 0.55 s | Replaced. A shard that limits the job never shows more than one thread's share. |
| By their time per source row, with parts restored in parallel | 7 shards in five runs of six, and 15 threads busy from 0.4 s on. Not measured apart from the first change. | Kept |
| Runs with one order key instead of three order columns | *Busy*, 3 nodes: about 17 ns less in gathering, the codec and the merge | Kept |
| A cache of blocks for each worker | *Idle*, 16 threads, median ns: 822 to 819. *Busy*, 3 nodes: about 5 ns less in locks and the allocator. | Kept |
| Audit lines of late records formatted in a task; sockets on their own thread | Not measured | Kept, because both held up all other decisions |
| Combiners in the source's task whenever they are idle | *Idle*, 3 nodes from Kafka: the source's task and the large combiners take about as long together, and the process 983 to 1,162 ns against 927 to 1,018. *Busy*, five other workloads: 0.92 to 1.02 times. | Rejected (`experiments/data_path`) |
| Sorting and routing an epoch in parts of 16,000 rows | *Idle*, 16 threads: the source's task 178, 187, 186 ns against 151, 172, 166 | Rejected (`experiments/data_path`) |
| Both, with 12,000 rows: a pipeline in one thread's cache from the cut through the combiners | *Idle*, 4 threads: 496, 518, 487 ns against 478, 518, 476 | Rejected |
| Gathering for all shards from 6,144 rows at a time | *Busy*: 29, 30 ns against 27, 32 | Rejected |

Not built:

| Design | Why |
|---|---|
| Combiners in the decoding task, before the cut | A checkpoint would contain rows above its cut, and in append order a row has no watermark yet. Each thread's instance would also create nearly every group. |
| Ordering only the columns of ordered operators | Vireo's three read half of the columns, and would each sort for themselves. By arithmetic that moves as many bytes as one shared sort. |
| One exchange for all operators with the same key | Vireo's three exchanges of source rows have different keys. Partials share keys, but hashing, gathering and encoding everything is 25 ns of 619 on live input. |

## Results

*Idle*, alternately, against `095a643`; the new figures include the faster decoders and aggregates. One run on one thread, and six on 16.

| Job | Wall s on 1 thread | On 16, median (range) | Share of linear |
|---|---|---|---|
| Vireo, 48 million events, before | 26.7 | 3.40 (3.26 to 4.56) | 49% |
| Vireo | 20.6 | 2.59 (2.38 to 3.29) | 50% |
| Nexmark q5, before | 7.9 | 1.06 (1.01 to 1.23) | 47% |
| Nexmark q5 | 6.9 | 0.73 (0.72 to 0.76) | 59% |
| Interval join | 7.0 | 2.27 (2.22 to 7.67) | 19% |

The 26% came from a run of 1.1 s, of which start-up and the last checkpoint are a large part. The target of 75% is missed: the threads are busy, and
each is slower. The interval join writes a row for each event, and in a *busy* trace 45% of its time followed the last operator task, while its one
sink was stored and published.

Three nodes with 2 threads each, confined to six virtual cores together, processed a Kafka backlog of 20 million events with lz4 into file sinks
in 3.40 to 4.29 s, which is 4.7 to 5.9 million per second. Three separate small machines with TLS and tunnelled packets reached 1.5 million.

## Checkpoints every second

*Busy*, live Kafka input at 1 million events per second, 3 nodes, both at once, 20 s of samples; ns per event:

| Interval | Workers | Blocking threads | Network | Event thread | Total |
|---|---|---|---|---|---|
| 10 s | 456 | 89 | 45 | 27 | 619 |
| 1 s | 535 | 211 | 54 | 37 | 840 |

That is 36% more, against a target of 15%. The blocking threads export snapshots, write the store and run 40 Kafka transactions. Most of the workers' part
is presumably the flush of the combiners, which sends each open group again. Storing combiners in the checkpoint instead would export the same groups.
