# Bug 404: consumers dropped Lockstep's Kafka output as late

**Symptom.** A Flink job with a watermark delay of 5 s dropped 0.2 to 20% of a stateless job's output. An unkeyed sink at a low rate wrote 3 of 32 partitions at each checkpoint.

**Causes.** There were four, and only the first was suspected.

1. Each node appended its rows of a checkpoint to every partition as one block.
2. A stateless query had no cut, so in a backlog one input partition could be minutes ahead of another at a checkpoint.
3. A checkpoint can find one shard at a later window than another, so sorting each checkpoint does not give window order.
4. Rows without a key changed their partition only after 900 kB.

`docs/architecture.md` describes the mechanism. These were the decisions.

## What the publisher sees

The merge presents its result as the segments of an ordinary unit, each from a fixed 1 MiB of the runs. So progress markers, partial commits and `verify` count as
before, and the pending output of 0.3.0 takes the same code with its old shards. Writers reuse the transactional ids of those shards.

Staged rows hold the hash of their key, and not their partition, because a node may not know the partition count. A run says by which count it was divided. A writer
with another count reads it and filters.

## Window order

| Option | Verdict |
|---|---|
| The checkpoint waits until no result is due | It waits for the hourly flush, and for spilled state. |
| Shards fire a window only when all have finished the previous one | An epoch for each distinct end, which sessions cannot afford. |
| Nodes keep the early rows as state | They do not know the cluster's watermark at the cut, so every last window would wait an interval. |
| **The manifest holds back ranks above the sink's watermark** | Chosen. It costs nothing when no result is due, and the marker is at that watermark anyway. |

An interval join emits rows above its watermark, and the branches of a union over different tables have different watermarks. Holding those could wait for input that never
comes, so they are only sorted within a checkpoint. The simulator's first check of OVER failed on bounded frames. The check was wrong: such a frame also emits records
that arrive behind the watermark.

## The cut of a stateless query

Append order would have given a cut, but it records overrides, evaluates the WATERMARK expression, and stores other positions than an old store has. The order changes no row, so
`TimestampOrderBuffer` has a cut that is neither stored nor replayed.

- Leaving caught-up partitions out of the minimum was rejected on paper: among 256 sparse partitions, one always has an unread record and an old clock. A quiet partition's frontier
  is instead the wall time of its last confirmation.
- An unreachable partition holds the cut. Passing it would make its unread records late downstream.
- The first version ranked rows by their timestamps alone. One producer whose clock was 5 s behind then gave 4,989 ms of disorder without a fault (bug 423). Raising ranks to the wall time
  would lose the order within a transaction or a burst. So a partition without unread records takes the greatest clock that any partition had before. In a backlog
  nothing shows when a record was appended, and the manual states that limit.
- The tables of a union first had separate cuts, and a new partition joined up to 5 s late. Both are now covered.
- A bounded table that a stateful query also reads has one stored position for both, so it stays in canonical order and is not aligned with other tables ([bug 429](bug-429-bounded-stateless-order.md), fixed since).

## Mistakes in the merge

- A run with a small share of the buffer read its whole segment again for each refill, to verify the checksum. The copy below took 58 s under a limit of 128 MiB. The first
  read now records a checksum for each remaining piece, and only open runs share the buffer: 6.6 s.
- Runs were divided into up to 32 ranges on any cluster. Dividing them by the node count, with twice the least buffer, took that copy on MinIO from 44 s to 23 s.
- Rows without a key were spread over the runs row by row, and then batch by batch. Both reordered rows with one output key (bug 422). All rows of a key are now divided once.

## Measurements

All ran on one 32-core AMD EPYC, at a load average of about 20 to 80 from other work, on 3 nodes, alternating with release 0.3.0.

| Job | Quantity | 0.3.0 | Writers |
|---|---|---|---|
| Vireo from Kafka to Kafka, 200,000 events/s for 40 s, seeds 404701 to 404703 | CPU-s per million events | 2.03, 1.58, 1.54 | 1.83, 1.39, 1.65 |
| | Commit delay, p99, s | 11.2, 9.8, 7.7 | 12.2, 11.8, 7.9 |
| | Hourly flush, s | 6.0, 5.1, 4.5 | 5.6, 3.9, 4.4 |
| A keyed copy of a backlog of 8 million rows, directory store | CPU-s | 5.3, 6.0, 5.1 | 8.0, 7.1, 6.6 |
| | Wall time, s | 4.9, 4.4, 3.6 | 4.9, 3.8, 4.6 |
| The same on MinIO | CPU-s | 7.7, 6.4 | 17.7, 16.5 |
| | Wall time, s | 7.7, 6.9 | 11.9, 11.1 |

Only the first Vireo run of the writers was compared with the reference, and its rows are equal. The copies were checked by their reported row counts only.
Behind a stateless job on 3 nodes, Flink now drops 0 of 299,935 rows, and the output has no disorder; Flink's own has 29 ms.

## Not built

- On S3 the part cache fetches whole objects, so each writer downloads the other writers' runs too. Range reads with their own read-ahead are written, but the simulator does not reach them yet.
  On a keyed copy of 4 million rows by 3 writers, they read 0.52 GB instead of 1.52, for 6.1, 6.2 and 6.0 CPU-s against 8.6, 8.0 and 8.8 of a slightly older commit, at a load of about 150.
- A writer reads the index of every part with output, so its requests grow with the node count. Before, a node read a 32nd of them. No large cluster was measured.
- Queued checkpoints do not share a transaction.

## Tests

`test_output_order.py`, `test_kafka_writers.py` and `run_merger_test.cpp`. The simulator checks the order of every partition, and catches three planted bugs: no hold-back, no barrier
between writers, and no cut. It found the last on none of the recorded cases, whose stateless inputs are too small, so it has the case `stateless_copy`.
