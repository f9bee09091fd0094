# Sticky placement, and state that outlives the attempt

## Problem

Each attempt divided the key groups anew, read all state from the store, and uploaded it again. So did every 33rd checkpoint.
On five nodes with 56 million groups of Vireo (one run, loaded machine), the first checkpoint after a kill, a join and a leave wrote 1.2 GB each,
and ended 2.7, 3.6 and 1.9 s after the attempt's start. The join read 8.0 GB. The upload was the largest part, so it came first after the map.

## The map

| Option | Verdict |
|---|---|
| A shard owns a set of ranges | Fewer operator instances, but every change alters every shard. Not built. |
| Consistent hashing with many small ranges | Each range is a shard of every operator and a target of every sender, also in a cluster that never fails. Not built. |
| One range for each node at first; a change cuts pieces | Chosen. A new cluster runs exactly as before. |

A piece is at least 1/16 of a share, because its new owner reads all blocks of the donor's shard. A tolerance of 1/8 would leave a ninth node with 7/8 of its share.
Beyond three ranges for each node, the smallest go to a neighbour. 200 random joins and losses in `key_group_placement_test.cpp`:

| Nodes, about | 5 | 16 | 48 | 1,000 |
|---|---|---|---|---|
| Moved for each change, in shares of one node | 1.07 | 1.38 | 1.47 | 0.99 |
| Most ranges | 24 | 68 | 173 | 1,933 |

The cost of these ranges in CPU time is not measured.

## Shared objects

A restored table names its restored blocks in its next snapshot, and appends to them. A new owner names the donor's blocks with a selection of key groups.
The selection must stay with the block: a shard that later regains the whole range would otherwise restore rows that the other owner has replaced. That is the
planted bug `obsolete_rows_restored`, which 3% of the schedules of its case catch, and the first of all cases only at seed 1,042.

| Deletion | Verdict |
|---|---|
| The leader counts references and deletes | Its requests would grow with the cluster. |
| Each node reads the other indexes | A request for each node, and these race with their deletion. |
| The commit carries a hash of each key that a part borrows from another node's prefix | Chosen. It keeps no state, and the rule that any late deletion is safe still holds. |

Compaction copies bytes in the part writer, so operators know nothing of it. Refusing `Reuse` instead would rewrite a whole table for one block.
One growing table with 2,000 new groups for each of about 1,000 checkpoints, 32 MB at the end, one run each:

| | Written, as a multiple of the state | Largest checkpoint |
|---|---|---|
| Release 0.3.0 | 15.7 | 32 MB |
| Compaction by object | 5.1 | 27 MB |
| Also a limit of small blocks that grows with the table's square root, and each key once in an index | 3.3 | 15 MB |

The last two changes were measured only together. A table whose log reaches twice its size is still written in full, and all nodes reach that point at about the same checkpoint.

## Local copies and preloading

Keeping the blocks made restores *slower* at first: 3.5 to 6 s instead of about 1 to 3, on a loaded machine. A table's blocks were now spread over many objects, and the part cache,
which read ahead in key order, fell back to one request for each block (7,550 for one join). `BlockDownload` makes one request for each object, into a scratch file.
With that and the writer's own copies, a node of two threads rebuilds its share of 58 million groups in 0.4 to 0.7 s. The two gains were not separated.

A new node takes a piece from every other, so it decodes and hashes all state of the job. A preload therefore stores filtered blocks. It only fills a cache,
so it needs no protection from deletion: it skips a missing object, and a later round or the restore fetches its successor.

Copies in memory were rejected for their RSS. A file that survives the process would gain nothing, since a restarted process is a new node with other key groups.

## Result

`bench/run_recovery.py`, with five nodes of four threads, 2 million live events per second and MinIO in memory, on an idle machine with 32 AMD EPYC cores. Three alternating runs each, in seconds:

| Million groups | Operation | Pause of 0.3.0 | Pause at `2592abdb` | Target |
|---|---|---|---|---|
| 61 to 68 | Kill | 3.1, 2.7, 7.6 | 1.4, 1.2, 1.4 | 3 |
| 70 | Join | 1.4, 1.7, 2.9 | 0.3, 0.1, 0.4 | 1 |
| 72 | SIGSTOP | 4.1, 4.1, 4.6 | 3.1, 3.1, 2.8 | 6 |
| 74 | Join | 2.6, 2.8, 3.9 | 0.2, 0.1, 0.0 | 1 |
| 76 | Leave | 1.5, 1.1, 2.2 | 0.3, 0.8, 0.5 | 1 |

The release's third run competed for the host's CPUs. `2592abdb` also has other changes. At `db65516a`, with 36 to 46 million groups, the longest pauses were 1.1 s after a kill, 3.5 s after SIGSTOP
and 0.7 s for a planned change, against 1.9, 3.9 and 1.0 s. In each comparison only the new binary's first run was checked: its 190,764 and 118,019 sampled rows equal those of one process without faults.
A store in memory favours the release.
A restored attempt first publishes the restored checkpoint, which can divide the gap of a planned change.

## Not built

**Keeping live tables through a planned change.** Every node still rebuilds its tables, so the pause grows with the state, by about 50 ms for each million groups of a node with two threads.
It would help a leave, but not a first join, in which every shard loses a piece. The design: the engine plans no epoch after the change's checkpoint; each unchanged resident
fragment passes its operator to the next attempt, if the manifest names that node's last part and the plan is the same; its block ids map by position to the restored ones.
For a join, the new owner would also have to build its tables ahead, and `Operator::Restore` cannot apply one snapshot on top of another.

**Other operators.** Ranking, window joins, OVER and spilled fragments still upload their state after a restore: 45 to 80 MB for the first checkpoint of Vireo, against 9 MB for later ones. A `StateObject` is kept, but not preloaded.

**Shared dead bytes.** A node accounts only for its own share of an inherited object, so it does not see the bytes that other owners have dropped.

Packed savepoints and placement by load came later: see `store-requests.md` and `load-balancing.md`.

## Savepoints of a running job

Compaction by object broke `savepoint create` on a job with checkpoints every 100 ms: its test failed 5 times of 5, after passing 5 of 5. The copier wrote each block
durably before it read the next, and started again at the first deleted object. It had probably relied on dead blocks lasting until the next full rewrite.
It now reads the newest objects first, with one request each and before it writes, and continues after a missing one.
