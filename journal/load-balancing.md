# Load balancing

## Problem

Every epoch waits for every node. With one of five at half speed, a backlog ran at 74% of what the cores allow, and standby only applies below 30% of the speed.

## Options

| Question | Options | Choice |
|---|---|---|
| The signal | CPU time; fixed work; the workers' busy time | Busy time, by the wall clock. It includes preemption and waits for a quota. |
| What moves | One factor for a node; one each for key groups and partitions | Two. With one, a node that sheds a third of its key groups passes on its hot key with that probability, and the receiver then sheds it. |
| When key groups move | By load; by speed | Only as far as both agree. |
| The cost of a partition | A constant share of the work; measured | Measured, as the task time outside operators with state. A constant of one half would overshoot twofold on a stateless job. |
| Hysteresis | A fixed delay; the time that a move would have saved against its cost | The latter, on the real placement, so that a job with one partition gains nothing and stays. |
| The move | A new attempt of one job; a planned change of view | The view. It preloads state, and a new leader inherits the factors with the members. |

Only the chosen options were built.

## What failed

The schedule `uneven-load` first draws each node's speed between 30% and 100% every second, and then halves one node's.

- The first rule summed the gains of consecutive periods against a cost of 2 s. In 3 of 30 seeds, noise caused a move or used up the minute's speed measurement.
  The least gain times the duration, against 3 s, passes 60 of 60. The two changes were not separated.
- My first guess was that a plan was rejected once and not tried again. Plans now reuse the speeds for 20 s, but that did not fix the seed.
- The stricter rule only made one cause rare. At 14469206, noise in seed 2 used the minute's measurement at 100 s, so a node that slowed at 130 s could not be measured before 160 s.
  The speeds and the minute now apply only while the node that was the busiest at the request stays 8% above the mean. A later imbalance is measured once it has cost as much as a move.
  With that change alone, 14469206 passes seeds 1 to 6. Unrelated commits had meanwhile changed the random draws, and 180 of 180 seeds passed without the fix, so `LoadBalancerTest` checks the rule directly.
  A shorter interval was not tried: it would measure more often under a permanent hot key. The cost of the additional measurements on real nodes was not measured.

## Result

`bench/run_uneven_load.py --events 180000000`, on an idle machine with 32 AMD EPYC cores. One binary ran with and without `--fixed-shares` at the same time, on different cores, three times with new seeds.
All four runs of a seed had the same sample of about 39,000 rows; it was not compared with the reference. Million events per second:

| | Equal nodes | One at half speed | Share of what the cores allow | Second half of the slow run |
|---|---|---|---|---|
| Fixed shares | 4.15, 4.07, 4.10 | 2.80, 3.07, 2.80 | 75%, 84%, 76% | 2.78, 3.15, 2.86 |
| Balanced | 4.00, 3.86, 4.01 | 3.65, 3.85, 3.47 | 98%, 105%, 94% | 3.95, 4.49, 4.16 |

The share is of 0.9 times the rate of equal nodes with fixed shares, and includes the 12 to 16 s before the only move. It can exceed 100% because equal nodes are not level either:
the leader was about 15% busier than the other fast nodes, and the move relieves it too.

**Equal nodes were 2 to 5% slower with balancing, although nothing moved.** One speed measurement would explain under 1%. The variants always had the same two sets of cores, so those may differ. This is not traced.

Five nodes on two cores of a loaded machine ran for 150 s without a move or a speed measurement (one run).

## Not built

- Memory does not limit a node's share.
- Partitions are weighted by all rows that they have had, not by recent ones.
- The recommended node count has only unit tests; no autoscaler has used it.
- Live tables through a move. The last measured pauses of planned changes are 0 to 0.8 s at 70 to 76 million groups (`sticky-placement.md`), within the target of 1 s. They were not measured again.
