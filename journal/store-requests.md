# Store requests and files that follow the volume

## Problem

Each node wrote a file for each sink and checkpoint. Each node with a Kafka writer fetched every part. A savepoint wrote each block by itself.

## Changes

Vireo on 30 local nodes with MinIO, one run each on a loaded machine, against `9865044f`. The newer binary has other changes too. Each row exercises only one of these three.

| Change | Workload | Before | After |
|---|---|---|---|
| One node of 32 publishes the small outputs of all | File sinks, 600,000 events per second | 466 files and 3,215 requests per checkpoint | 143 and 1,625 |
| First writers share eight nodes | Kafka sinks, 60,000 events per second | 545 GETs of 972 requests | 176 of 515 |
| Savepoints pack blocks into 2 MiB, with four uploads at once | A stopped job of five nodes, 2.4 MB, to a directory | 516 objects in 0.85 s | 11 in 0.05 s |

The costs: the greatest RSS of a node rose from 133 to 230 MB with file sinks, probably that of the leader, which gathers the first group. The median checkpoint took 772 ms instead of 495 with files,
and 221 instead of 147 with Kafka. The machine's load differed between the runs, so those durations need an idle machine. The hourly flush of a large cluster was not measured with eight first writers.

## Rejected without building

| Option | Reason |
|---|---|
| Another gathering node for each sink | Every node would fetch every part. |
| Sorted writers for files, as for topics | Files need no order, and large outputs would cross the network. |
| A writer's node chosen for each checkpoint | Each change needs a takeover of its transactional id. |

## Left

Listings are now the largest share: 582 and 268 per checkpoint. Range reads for writers are still in `experiments/unfinished`.
