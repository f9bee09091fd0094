# Progress and credits instead of stages

## Problem

Operators ran in stages. A stage began when every operator of the one before had finished on every node, and
`3 + parallelism / 2` epochs were in flight. 900 one-core machines fell behind while 38% busy.

A trace of 38 epochs on 90 one-core machines with a backlog (commit `095a643`, 6.3 million events per second, 24% busy) showed why:

| Wait | Time |
|---|---|
| Each hop waits for the slowest machine, a different one each time | Routing 100,000 rows took 150 ms in the median, and 400 to 1,200 ms at worst. The relay and the shards added as much again. |
| Each turn of the ring waits behind a running task, and the next stage behind the ring | 0.4 to 2.1 s of an epoch's 1.7 to 2 s; 0.3 to 0.8 s without rows |
| One shard that is behind with firing stops all input | 9 of 38 epochs had no input |

A shard emitted at most 8,192 groups in an epoch, so closing one large slice took dozens of round trips through the cluster.

## Options

| Question | Option | Decision |
|---|---|---|
| Progress | A frame for each operator, epoch and peer | Not built: 60 times the packets for Vireo, and packets cost more than bytes on a grid. |
| | Entries for each operator on any frame, with one forced frame when all operators at one distance from the sources are done | **Chosen.** It needs no more frames than stages did. |
| | No forced frames: progress waits for the next epoch's rows | Not built. It would halve the packets, and add an epoch of delay for each hop. |
| Where credit stops work | A sender holds back frames | Not built. An operator needs all senders' rows of an epoch, so held frames need a rule against deadlock, and the rows are in memory either way. |
| | A node holds back its report, and a started epoch always finishes | **Chosen.** It cannot deadlock, and overshoots by one epoch. |
| How credit returns | With the next plan | Not built: a node without credit would have to request empty epochs. |
| | An acknowledgment on request, four for each credit | **Chosen** |
| Checkpoints behind a backlog | Store the rows in flight | Not built: a new stored format, and a checkpoint would no longer be a cut. |
| | Bound the queue by its measured time | **Chosen.** Rows that wait for another node do not count, because they are the bandwidth-delay product. |
| Firing | Between epochs | Not built: results would belong to an epoch that their receivers cannot know yet. |
| | Further steps within an epoch, as tasks of their own | **Chosen** |
| | The same for combiners and overloaded shards even if their next epoch waits | **Chosen**, after the trace. A combiner counts no open groups, so it was overloaded after 131,072 rows. |
| The ring | Fewer members for small epochs | Not built: each would merge more rows in one task. |
| | Turns and merges on threads of their own, which the kernel lets in at once | **Chosen.** Six waiting epochs withhold the report, because a lap costs 16 messages even without rows. |

## Results

The changes of one row were deployed together, so they have no figures of their own. There is one run of each, on 90 one-core machines.

| Commit | Offered and committed events per second | What the last report of an epoch waited for |
|---|---|---|
| Before | 7 and 6.1 million | The three epochs in flight |
| `c3dad35`: all of the above | 10 and 7.4 million, with the machines 54% busy and their hosts 74% | Of 72 s: reads 45 s, a channel's credit 4.5 s, and the epoch timer or the tree 22 s |

I had expected credits to be enough. But reads had the lowest priority and a buffer of 1.25 batches, so a node that was slow for a moment
had nothing to offer for the next cut, and the queue that the credits allowed never formed. Since `691622f`, reads come first on a grid and
fill 3.25 batches. The same cluster then committed 7.7 of 8 million events per second, with its hosts about 66% busy. The target of keeping up at 70% is missed.

In a small cluster the limit for queued time was first the epoch interval, 150 ms. With 40 ms, and order keys counted in the bytes, peak RSS on
16 threads fell from 869 and 888 to 792 and 816 MB, on a busy machine.

The delay of a checkpoint on a backlog did not fall. With a checkpoint every 500 ms on a machine at a load of 100, its maximum went from 62 to 82 ms on 2 threads,
from 165 to 166 on 4, from 390 to 583 on 16, and from 616 to 562 on three nodes (one run each, side by side). On 16 threads the epochs are now full,
which also raised peak RSS from 590 to 773 MB.

## Idle workers in a small cluster

A trace charged each idle worker to what its node's next report was waiting for. About 90% of the idle time was spent waiting for another node's
report, and that node was waiting for its own reads, which were queued behind its operators. Credits and queue limits took under 10%.

Vireo from a generator backlog of 40 million events, 1,024 partitions, 4 nodes of 4 threads on one idle 32-core AMD EPYC; three runs each, output discarded:

| Change | Wall time, s | Cores in use, of 16 workers | Peak RSS, GiB |
|---|---|---|---|
| None | 5.4, 4.8, 4.4 | 12.1, 12.5, 12.4 | 3.3 to 3.5 |
| Reads first | 4.1, 4.4, 4.2 | 13.4, 13.8, 13.5 | 3.5 to 3.6 |
| A queue of 200 ms, twice the bytes, 32 times the initial channel credit | 4.5, 4.5, 4.7 | 12.6, 12.6, 12.7 | 3.3 |
| **Reads first, a queue of 200 ms, twice the bytes** | 3.7, 4.0, 4.2 | 14.6, 14.3, 14.4 | 3.7 to 3.9 |
| Those and the initial credit | 3.7, 3.8, 3.8 | 15.0, 15.0, 14.8 | 3.7 to 3.8 |
| The same with 600 ms and four times the bytes | 3.9, 3.7, 4.0 | 15.5, 15.6, 15.3 | 3.9 to 4.3 |

A longer queue alone gains nothing, because it never fills. The initial credit matters only in the first seconds, and would flood a slow link.
A checkpoint on a backlog waits behind the queue, so its length follows the interval. Separate machines were not measured.

The extra batches of a grid changed nothing in this trial, because `extra_batch_count` did not reach `PipelineInput`. It does now, and has not been measured again.

## Longer epochs on live input

The main job at 1.5 million events per second on 3 nodes, all variants at once on one topic and the same machine; cores in three runs of 30 s, output unchecked:

| Variant | Cores |
|---|---|
| Epochs of 150 ms | 1.673, 1.505, 1.632 |
| 300 ms | 1.652, 1.496, 1.555 |
| 500 ms | 1.621, 1.504, 1.570 |
| 500 ms, batches of 400,000 rows, three times the bytes in flight | 1.600, 1.427, 1.517 |
| Reads of 1 MiB | 1.700, 1.509, 1.569 |
| Fetches every 200 ms | 1.649, 1.517, 1.566 |
| Checkpoints every second | 2.093, 1.741, 1.922 |

Only larger batches gain more than the noise: 4 to 7% of the cores, or 0 to 6% per counted event. A full buffer starts an epoch anyway, so the interval alone does little. None was adopted.
A watermark needs about three epochs to pass a quiet partition, so 500 ms would add about 1 s of output delay. The next step is long epochs only while
`BoundaryTracker`'s next boundary is more than 2 s away.

## Still open

- The relay waits for all senders of an operator's epoch, so that it sends one batch instead of one for each sender.
- A shard that stays overloaded through a checkpoint still stops the input of the cluster.
- Key groups are divided among nodes by their weight. Only the shards within a node follow measured load, and they are never merged.

## A livelock of empty epochs

Native fuzz seed 2340000590, with a memory limit of 1 KiB, hung once in 133 and once in 171 runs on a busy machine. One thread ran
`MakeProgress` for ever. Without stage barriers an empty epoch finishes inside that call, which then started the next one. The tasks and
events that would have changed the report wait until the call returns. Which flag kept asking for epochs was not traced.

The call now returns after 16 epochs and continues after an empty task. The seed then finished in 6,086 of 6,086 runs.
