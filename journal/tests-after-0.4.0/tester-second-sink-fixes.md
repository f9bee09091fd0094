# Tester of the second fixes of PostgreSQL, keyed sinks, `verify` and files

## Finds

| Bug | Effect | In 0.4.0 | Fix concerned |
|---|---|---|---|
| 668 | A sink that moves with `sink.skip.rows` lacks each key whose current row is listed. | The move is refused | 636, 650 |
| 667 | A view over a function is copied as empty while a partition is swapped or merged. | Yes | 651 |
| 669 | On three nodes, a rule that ignores duplicates leaves 2,966 rows instead of 1,000. | Also wrong | 631 |
| 666 | A column named `found`, or revoked PL/pgSQL, fails a sink to a view or a table with a rule. For `found`, the suggested skip drops a valid row. | No | 631 |
| 670 | A job fails without access to `pg_settings`, `pg_database`, `pg_rewrite` or two statistics functions. | No | 652 |

## `test_statement_timeout_fails_a_slow_scan`

It still demands status 3 for a scan that always times out, so it catches endless restarts. It is looser in one respect: it no longer counts restarts, and "3 times in a row" is printed from a constant.
A counter that fired at the first or the tenth timeout would pass. Add `assert error.count("will restart") == 2`; a run on two nodes logged exactly two.

## What held

- 630: three event time expressions over several columns, beside an unread `'infinity'`, had no late row. 638: their NOT LIKE, NOT IN, BETWEEN and IS NOT NULL were accepted. Flink was not run.
- 631: rules with `DO ALSO SELECT`, `DO INSTEAD SELECT` and `RETURNING`, and running totals on one and three nodes.
- 632: two duplicates among 150,002 rows in concurrent parts left 150,000 rows, and `verify` passed.
- 647 and 650: 600,000 unmerged changes of 50,000 keys, with a kill within the unit and rescaling, left each key's last row.
- 650: eight updating queries were verified after `sink.skip.rows` was added and removed, with rescaling.
- 649: nine unions of stateless branches with joins, deduplications and files were verified in file and Kafka sinks, after a resume and with unread input.
- 656 and 637: a second declaration with other JSON key fields can be added to a running job, before or after the first.

Only read, with their own tests run: 628, 635, 641, 643, 648 and the failover of 647. Only read: 636, 640, 657.

## Leads

- 633: a row that always times out in a sink failed the job at the eighth logged timeout in one run, and not within 15 s in another. Probably other successful COPYs of that table reset the count, because they have the same text.
- 631: a view with a trigger took 2.7 s for 200,000 rows, and 0.8 s in 0.4.0. A part is one statement, so a `statement_timeout` that sufficed may no longer do so.
- `verify` calls a mixed union "not verifiable" if it was added to a running job with some new and some existing tables. That was not compared with 0.4.0.
- From reading: `reference --store` still uses only the ordered start positions and skips of a mixed union.
