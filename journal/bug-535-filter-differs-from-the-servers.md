# Bug 535: a filter on a `jdbc` source selects other rows than in Flink

The tester of the public reports found that `status = 'active'` over a `char(10)` gave 0 of Flink's 20 rows. So did an order under a collation, a `numeric`
that the declared scale rounds, and NaN. Flink's `JdbcFilterPushdownPreparedStatementVisitor` sends comparisons of columns and literals to the server; Lockstep
evaluates them on its copy.

| Option | Outcome |
|---|---|
| Add the filters to the COPY | Not built: one copy serves all queries of the table, also those of later edits. |
| Imitate the server's comparisons | Not built: that needs its collations, and the plan would depend on the server's catalog. |
| Refuse every pushed comparison | Not built: nearly all of them are ordinary and right. |
| Refuse those that can differ | Chosen. |

The copy records for each column how the server compares it: by its type and collation for text, and by one aggregate over the rows for numbers. Each start checks
the job's filters against that, so an edit is checked without the server. The error names a view, which keeps Flink's rows, and `'filter.handling.policy' = 'never'`.

The cost is a second scan of a table that has DECIMAL or floating-point columns and no WATERMARK. The check counts a condition as pushed if it is directly above the scan in
Lockstep's plan, and was not compared with Flink's plans. A copy of release 0.4.0 has no record, and is not checked. Tests: `test_jdbc_source_filters.py`.
