# Tests of the operator's tools at commit d76abf47

Real processes of this release and of 0.4.0, with Kafka, PostgreSQL, MinIO and directory stores.

## Finds

Each repeated, and has a script with a passing control.

| Bug | Effect | What happens |
|---|---|---|
| 672 | Lost rows | A successor at a boundary judges unread records by its own watermark delay, or by 0 for a WATERMARK such as `LEAST(...)`: 13 of 18 records are counted. |
| 679 | Lost rows | One future-dated record ends the same search: a window keeps 6 of 11 records, with unchanged SQL. |
| 685 | Lost rows | A successor at a boundary retires a predecessor that still holds trailing rows of an outer interval join. |
| 701 | Lost rows, after a mistake | A trial of a savepoint without `--store` turns the production job into the trial. Its sinks cannot be continued. |
| 696 | False alarm | After an upgrade, `verify` misses an outlier in the first record of a file table that is read in both orders. |
| 689 | Wrong refusal | An updating query's sink cannot get a wider, added or reordered column by a move, although the manual says so. |
| 699 | Leak | A leader's crash during `delete` leaves the checkpoint in the store for good. |
| 700 | Incomplete audit | After the moves A, B, C, B, `audit` omits the records of store A. |

## What held

| Test | Count | Check |
|---|---|---|
| Live clusters with deduplications, joins, windows and updating queries into Kafka, PostgreSQL and files. Steps: node kills, joins, leaves, `delete` and restore, successors, moves back, trials, moved sinks. Most stores were on S3. | 10 sequences of 9 steps | A Python model, `verify` and `audit` |
| The same with version switches in progress, `partition-time` sinks and windows upserted by key | 11 sequences | The same |
| The same with all nodes killed or paused during a restore, a handover or `delete`; half on three S3 servers | 10 sequences, 42 faults | The same, apart from bug 699 |
| The same with 1.5 million records and 245 MB of state on S3 | 2 sequences | The model |
| Upgrades within these sequences: after a stop, a kill or a pause, node by node, and through a savepoint | About 20 | As above |
| Generated file jobs that start under 0.4.0, and continue through stops, kills, savepoints and successors | 1,846 jobs, 926 checkpoints of 0.4.0 | The reference, and `verify` for 714. One differed by bug 696, and one by bug 591 of 0.4.0. |
| Generated updating jobs whose sink moves | 894 jobs | The reference; keys with a TTL may be absent |
| Generated jobs with removed or reordered queries, and `skip.failing-results` toggled | 866 jobs, 757 edits | The reference |
| Scale-in and scale-out (473, 514): 670,000 records, 1 to 7 threads, 256 KiB to 1 GiB, equal rows with different TTLs, kills and savepoints; half from 0.4.0 | 40 jobs | An uninterrupted run |
| A moved sink of 200,000 keys, with kills and rescaling at checkpoints of 1 ms | 6 jobs, 163 runs | An uninterrupted run |
| A `jdbc` source's partly read copy through an upgrade, restores and successors on S3 | 1 job, 8 moves | Exact rows, and `verify` |

Many generated jobs finished before a later step; the counts include them.

## Leads

- The changelog's step for two declarations of one upsert topic says "Give it its own destination". If only one query moves, the other's topic keeps the first one's rows, behind a gap. Seen once; both must move.
- "Delete each trial that 0.4.0 has started ... and start it again" omits that the trial needs new topics. By reading, the error then advises deleting the marker topic, which production may share.
- By reading, a job that the new nodes resume by themselves has not been submitted under this release, so "resume each job once unchanged" (bug 626) is not met by `helm upgrade`.
- By reading, `FindOmittedInput` also takes an unknown watermark delay for 0, as in bug 672.
- By reading, a successor that has moved back and is deleted before its first checkpoint cannot repeat its handover, because the id depended on the replaced record.
- The changelog says that a successor's tables do not keep `s3://BUCKET/KEY`. By reading, one that inherits the state keeps the descriptors, and so the style.
- Paused nodes of 0.4.0 that wake after the upgrade keep running, and log a warning several times a second. The new job's rows were right.
- Only read: the fixes of 518, 572, 659 and 661. No run had a broker's fault, `reconcile` or a return to 0.4.0.
