# Tests of the operator's tools at commit 042f7911

## Finds

| Bug | Rows | What happens |
|---|---|---|
| 625 | Lost and wrong | Removing an idle timeout, a harmless option, discards the window results that wait for a lagging table. |
| 626 | Wrong | An added HAVING, or a time zone with the same offsets, discards the deduplicated rows that wait for a lagging table. |
| 615 | Lost | The successor of a finished job starts a hinted or renamed table at the end of another table of its topic. |
| 614 | Repeated | The `next offsets` of a stopped job are the stateful positions, which precede the stateless query's published rows. |
| 621 | Lost | A stop falls inside a record with several rows, and the `next offsets` skip the rest. |
| 624 | Wrong marker | A stateless query with `partition-time` reads a topic in watermark order. One future time gives a success file too early, and removing the last stateful query fails the job. |

Each has a script, and all but 621 a pytest version that fails on this commit. Bugs 625 and 626 need one table's watermark to lag behind the other's at the edit.

## What held

| Test | Count | Check |
|---|---|---|
| Window queries added, replaced, switched and removed over unions, deduplications, joins, OVER and cascades; six time zone settings with clock changes; savepoints and successors in directories and on S3; kills | About 110 sequences of 6 runs. About 37 began under 0.3.0, half of those on two S3 servers, and 40 had a lagging table. | Each row is one of `reference` without a store, and only windows before the announced start are missing. |
| NOT NULL toggled on source columns, and queries reordered and removed, with spilling and both kinds of operator | About 50 sequences, most from 0.3.0 | `verify` |
| Derived operators over two topics with a lagging one: added HAVING, zone, added idle timeout, change to append order, removals, upgrades from 0.3.0; also with idle timeouts that fire | About 150 sequences | `reference --store`. None drew bug 626, which needs a deduplication directly below the union. |
| 11 kinds of edit with rows waiting before the consumer, on 3 plans | 33 | Exact, apart from 4 cases of bug 626 |
| The archives of 0.1.0 to 0.3.0 in `tests/savepoints` with file input, through savepoints to S3, successors, removed, reordered and added queries, and kills | 30 | Equal to the reference |
| A store or a sink on a full tmpfs, with live edits, stops and kills; Kafka, upsert, rolling and Parquet sinks | 8 runs, 72 full disks | `verify` finds no difference, and `audit --records` equals the reference's late records. In 4 runs the edited sink had an announced gap and was not verifiable. |
| The latest accepted start of a cutover, and the earliest accepted end of a predecessor at a boundary, also at clock changes | 74 queries | Equal to an uninterrupted run |
| Stores and savepoints on S3 whose names have `+`, `:`, spaces, `%`, `#`, `?`, `//` or a common prefix | 6 | `verify` |
| A finished job of 0.3.0 as a predecessor; a query added after a deferred jump or a record beyond `max-lead`; a first stateless query over a table in two scopes | 1 or 2 each | Exact |

## Leads

- Bug 626 by the code also follows from a repair with `NULLIF` or `TRY_CAST`, and from removing a query after which a hoisted key condition returns below its aggregate.
- Bug 625 by the code also follows from removing only one table's timeout, and from a change of `real-time` of a generator.
- Bug 624 probably applies to a file that a stateless UNION ALL reads beside a topic, once the last stateful query over both is removed.
- The refusal of a stateful successor lists `specific-offsets` from one table for each topic (`DescribeEndOffsets`), so it has the error of bug 615.
- A backfill of a finished job's successor with `earliest-offset` ignores the inherited start, and by the code also writes the earlier runs' rows.
- A backfill with `--overrides` reads the present rows of a `jdbc` source instead of the job's copy, without a warning (by the code).
- Any failure of a job, such as a full disk, lifts the refusal to change an updating query's expressions (`has_failed_` in `KeepQuery`).
- Reordering a source's columns was refused or replaced a query in every attempt. No promise covers that.
- Not tested: a full S3 store, `reconcile`, the shadow `diff`, real Flink, and the Kafka archives of 0.1.0 and 0.2.0.
