# Bug 667: a view over a function is copied as empty while a partition is swapped

**Found by** the second tester of the fixes of sinks: 0 of 100 rows. It is the remainder of bug 651.

**Cause.** The copy waited for the parent's lock with its earlier snapshot, and then read the new partitions, whose rows that snapshot does not see. No locked table had a new file or name.

**Fix.** A table's version includes its children, so the copy is repeated. That costs one lookup in `pg_inherits` for each table.

**Test.** `test_source_copies_the_rows_of_a_replaced_partition`.
