# Bug 716: UNNEST of a constant is a regular join in Flink

Found by the tester of the fixes of SQL.

**How it showed.** With `table.exec.state.ttl`, `CROSS JOIN UNNEST(ARRAY[1, 2])` gave 100 rows for Flink's 16. LAST_VALUE, a DOUBLE sum, a Top-1 by time and a table with a PRIMARY KEY differed too.

**Cause.** Without a correlation, Flink joins the table with the elements. Those can expire, the rows have no order or event time, and only the last row of a key is kept.

**Fix.** `FindConstantUnnest` refuses an argument that depends on no column, with a TTL or a PRIMARY KEY, or below a join, a ROW_NUMBER or an order-sensitive aggregate. Other uses still run. The rewrite makes an element read a column through IF.
Flink rejects IF of whole arrays, and reduces a CASE with equal branches to the constant, so those two rewrites failed. Whether the rewrite keeps a stored query's state was not tested.

**Test.** The refused cases `constant_unnest_*`, and the case `constant_unnest_rewritten`.
