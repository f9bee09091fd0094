# Bug 726: nodes deadlock if a sink's trigger locks its table

**Found by** the third tester of the fixes of sinks. Three nodes stood still for good. It was a regression of the fix of bug 669.

**Cause.** A node polled for the destination's lock while it held ROW EXCLUSIVE on the table, for which the holder's trigger waited. A poll is no edge in the server's wait graph.

**Fix.** The destination's lock comes first. That costs one more catalog query for each transaction.

**Test.** `test_trigger_may_lock_its_table` in `tests/integration/postgresql/test_jdbc_rule_on_several_nodes.py`.
