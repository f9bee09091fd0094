# Bugs 438 and 439: a table got another table's id

Both were found by resuming Kafka jobs after edits that should change nothing, and comparing their rows with ones computed in Python.

| Case | Before | Now |
|---|---|---|
| 438: a table `t_1`, and a redeclared `t` on the same topic | The unchanged SQL was refused, and `--allow-changes` failed an assertion. The match ignored trailing digits, so `t` took the id of `t_1`. | A name that the SQL writes is no candidate for a redeclared table. |
| Two redeclarations on one topic are swapped, or one is removed | Ids followed the order, so unedited queries were replaced. | The sinks that a table feeds decide first. |
| A sink is renamed, and its earlier declaration stays unused | The job failed, because the "new" sink had rows. | Equal location and queries suffice. |
| A new table has the position of a removed source in a store of format 2 | It was refused with the advice to rename it, which could not help. | It gets a new id. |
| Two sinks swap names, or the first declaration of a redeclared name is removed | The queries are replaced, with an announced gap, or the edit is refused. | 439: see below. |

Matching a redeclared table by its exact name first was rejected: its number follows its position, so removing an earlier statement gives it its neighbour's name.

## Bug 439

Of 48 random sequences of edits, kills, restores and upgrades, 6 lacked windows, each after a swap of sink names and with an announced gap.
Two places decided which table is which: the id assignment, which parsed compiled names, and every comparison after it, by name again. Now:

- Only `table_ids.cpp` matches tables. It compares the declared name and the hint, which a table now stores, its location and its queries. Everything after it compares ids.
- A table keeps the name that it first had in the job, unless its declared name changes. A separate key for fingerprints was rejected: the audit trail, scopes
  and the progress of Kafka sinks contain the name too.
- A sink's location and queries count before its name.

A hint that changes for all queries of a table then needs no code of its own. A NOT NULL check has the sink's name as a literal, so `ReplaceTables` rewrites that.

## Bug 448

A query read a table and a hinted copy of it on the same topic, and one edit changed the harmless hints of both. Neither kept its hint, and both fed that
query's sink, so they were paired in the order of their declarations. A hint declares its table where it first appears, so that order could be the reverse.
The job was then refused as changed, or its queries were replaced. No row was wrong. Of 24 random sequences of edits, 2 had a refusal of this kind.

Tables that feed exactly the same sinks are now paired before those that only share one. Two copies that feed the same sinks still follow their order.
