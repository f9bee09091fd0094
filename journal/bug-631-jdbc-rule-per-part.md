# Bug 631: a `jdbc` sink invokes a rule once for a whole part

The tester of the PostgreSQL fixes saw a rule's running totals at 1 instead of 100, and a rule that ignores duplicates ignore none. The server rewrites a rule into a join with the statement's rows, and the fix of
[536](bug-536-sink-bypasses-rules.md) sent one INSERT for a part. Flink sends one for each row.

The writer now loops over the staged rows in a `DO` block, in their order. The parts of such a table are written one after the other, because a concurrent transaction would hide rows from a rule's condition.
One round trip for each row was not built, since it is slower, and refusing rules would have refused the ordinary ones too.

The cost, which was not measured, is a statement execution for each row and one session for each writer, for views and tables with rules or row-level security. Other appending sinks run three more catalog queries for a unit of over 512 KiB.

Tests: `test_jdbc_rules.py`.
