# Tester of the PostgreSQL fixes and the identity of sinks

## Finds

| Bug | Effect | In 0.4.0 | Fix concerned |
|---|---|---|---|
| 630 | A value such as `'infinity'` in an unread column sorts its source row last. Windows count 901 of 1,000 rows. | No | 612 |
| 647 | A failover within a unit of several rounds leaves 24,765 of 60,000 upserted totals stale, behind a final marker. | Yes | 532 |
| 632 | The suggested `sink.skip.rows` id drops both copies of a duplicate. After a statement timeout it names a valid row. | No | 571, 577 |
| 638 | Nine pushed filters select other rows than real Flink, without an error. | Yes | 535 |
| 631 | A rule acts once for a part instead of once for each row: totals of 1 instead of 100. | Also wrong | 536 |
| 651 | A view over a PL/pgSQL function is copied as empty during a reload. | Yes | 530 |
| 633 | Under a `statement_timeout`, a network stall or a wait for a lock fails the job. | No | 577 |
| 640 | A sink in a cloned database fails the job with a false "has lost rows". | No | 532, 528 |
| 641 | An edit at the upgrade from 0.4.0 fails the job or holds a marker, with equal table names in two databases. | The marker only | 528 |
| 652 | A job fails if `pg_stat_activity`, `pg_roles` or `pg_locks` is revoked. | No | 574, 533 |

## What held

- Two runs of 100 s with 14 starts each on 1 to 3 nodes, the first two on 0.4.0, under server crashes, ended sessions, and paused and killed nodes. Two declared tables appended to one table, and a third upserted. The 185,200 and 204,200 rows and their totals were exact, with no false "has lost rows".
- Sinks with NOT NULL domains, partitions, generated and identity columns, views with a trigger or CHECK OPTION, row-level security, and INSERT on one column only.
- A reload behind a plain view, a subquery, an SQL function, inheritance and a partition.
- The filter check above joins, unions, GROUP BY, DISTINCT, UNNEST, views and folded constants. 21 other conditions agree with real Flink.
- Renaming and reordering equally named sinks in two databases, with a checkpoint of the new release.

## Leads

Seen, but not filed:

- A removed Kafka sink cannot be added again after its topic was deleted and recreated: the job fails because the empty topic "has rows that this job wrote". 0.4.0 does the same.
- `amount IS NOT NULL` fails a job if the declared scale only rounds a value, which cannot change that test.
- A deferred constraint trigger writes an UNLOGGED table unnoticed, since it runs after the check.
- A trigger that writes an UNLOGGED side table now fails a job that 0.4.0 runs. That is documented, and has no option.

From reading only:

- A refused credential fails any job without a checkpoint, so a rotation within the first checkpoint interval could fail a job that has run (S8).
- A source's `statement_timeout` includes the time of its writes to the store, so a slow store could fail the job, as in 633.
- A `sink.skip.lost-output` that stays in the SQL turns the check off for a new job's first checkpoints.
- A savepoint of 0.4.0 is restored without the record's destinations, so swapped URLs may pass.

Not tried: a pooler, PostgreSQL 12, TLS parameters (565, 567), and the forked Kafka sessions of 478.
