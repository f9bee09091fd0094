# Tester of the fixes of restores, trials, successors and `delete`

Tested 99e26d9b, and upgrades from release 0.4.0 (042f7911), with real processes, one Kafka broker, PostgreSQL and directory stores.

## Finds

| Bug | What happens | From the fix of |
|---|---|---|
| 628 | After `delete` and a restore, `reconcile --publish` publishes an archived session again. 0.4.0 does not. | 515 |
| 635 | Running totals with a TTL, no WATERMARK and 20,000 keys fail with `bad optional access` when their sink moves. | 526 |
| 639 | With `skip.failing-results`, a moved sink lacks each key whose current row fails. | 526, 523 |

## What held

| Area | Runs |
|---|---|
| Moved updating sinks (526) | 16 query forms, each moved by a resume, a live edit, a successor, a trial, at 1 MiB, and from a store of 0.4.0. The new tables equalled the old ones, and, except for the live edit, a fresh job's after more input. |
| The rewrite under kills | 3 seeds with 60,000 keys, 2 moves and 8 kills each, on 1 to 3 nodes, against a model. The table had a WATERMARK; without one, all 3 hit bug 635. |
| Other moves | From `blackhole`, with a rename, and with file input that ends during the rewrite. Ended input and reference operators are refused. |
| Upgrade under load | A job with 8 Kafka, PostgreSQL and file sinks, after a kill of all nodes, a replacement node by node, and a restore of a savepoint of 0.4.0. Each went on through `delete`, a restore, a node's kill, a successor and the move back. All rows equalled a model's, and `verify` passed. |
| Upgrade of single queries | 13 of 15 killed jobs of 0.4.0 ended with a fresh job's rows. The other two join or unite a file with a topic under a TTL, where 0.4.0 expires the file's rows (bug 511); `verify` passes them. |
| `delete` (570) | About 1,900 concurrent commands in 70 s on two clusters (submit, edit, stop, delete, savepoint, restore, trial), with a node's restart every 7 s. No node ended by itself. |
| Copies of `jdbc` sources (515) | A restore, a successor and a trial with an added table, and a reverted edit of a restore. The copy had always been read to its end. |
| A trial of a running job of 0.4.0 | Both had the right windows. |

## Changed tests

| File | Verdict |
|---|---|
| `test_replaced_restore.py` | As strict. It adds a check that the overrides survive the interruption. The refusal now rests on a planted marker, since this release writes none. |
| `test_updating_sinks.py` | As strict, but for the removed refusal of a move (Q39), which bug 526's fix makes legal; two stronger tests replace it. No test has the text of the remaining refusals (ended input, reference operator). Both work. |
| `tools/lifecycle_fuzz/checker.py` | Stricter: it only adds two checks. `cluster_sequence.py` now accepts an outgoing version's rows in a moved sink, which those checks bound. |

## Leads

- A GROUP BY with a TTL over a regular join is a reference operator and, as documented, cannot move its sink. So bug 526 remains for it. The refusal advises a new job.
- `verify` compares no moved sink, although a moved updating table is now complete. So it cannot see a wrong rewrite.
- A successor of a stopped cluster of 0.4.0 is refused until a new node has run on that store. The message says so; I did not follow it.
- By reading: a rollback to a savepoint of 0.4.0 loses the earlier audit trail and positions, which 0.4.0 kept. upgrading.md tells users to take such a savepoint.
- By reading: a trial that is deleted, or changes its role, before its first checkpoint gets another job id, so the topics that it has claimed refuse it.
- By reading: `RelocateSnapshots` rewrites the keys in `first_listings`, but `ListSnapshotObjects` omits them, so an import does not copy those objects.
- The changelog's section 0.5.0 is empty.
- Only read: the journal entries of 514, 473, 572 and 591, and the code of 516, 517 and 518. No run used S3 or a broker's fault.
