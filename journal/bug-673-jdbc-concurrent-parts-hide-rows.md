# Bug 673: on one node, a trigger or a foreign key misses the checkpoint's earlier rows

**Found by** the tester of the connectors. A trigger that drops duplicates left 150 rows instead of 50, and a foreign key from the table to itself failed the job for a valid row.

**Cause.** A node writes output of over 512 KiB in concurrent transactions. Bug 631 had excepted only rules, views and row-level security, and only without a PRIMARY KEY.

**Fix and cost.** See [bug 669](bug-669-rule-on-several-nodes.md). Triggers, also those of partitions, and such foreign keys count as user code.

**Test.** The cases `parts` and `test_foreign_key_finds_a_row_of_an_earlier_part` in `tests/integration/postgresql/test_jdbc_rule_on_several_nodes.py`.
