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
