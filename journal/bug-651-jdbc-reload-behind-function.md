# Bug 651: a `jdbc` source copies a table behind a function as empty

The tester of the PostgreSQL fixes read a view over a PL/pgSQL function during a reload of its table, and got 0 of 100 rows. The fix of [530](bug-530-source-copies-a-rewritten-table-as-empty.md) takes its locks with `LIMIT 0`, which calls no function, so the COPY again waited with an earlier snapshot.

The source now counts its transaction's locked tables before and after the copy, and copies again if it has gained one. That covers every path to a table. Running each view once beforehand would have doubled the cost of all views.

The cost is a second copy of a view that reads tables through a function. Test: `test_source_that_waits_for_a_reload_behind_a_function_copies_all_rows`.
