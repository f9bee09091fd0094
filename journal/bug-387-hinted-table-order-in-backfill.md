# Bug 387: A backfill orders a hinted table differently from the edited job

Found by the tester of the fixes to edits and files. Release 0.2.0 refuses these edits.

**How it showed.** An edit adds a view with an `OPTIONS` hint before the sinks, a table after them, and `FIRST_VALUE` over the union of the two. For equal event times, the job
commits the new table's value. `run --overrides` of the same SQL commits the hinted table's. `verify` passes, as it takes the indexes from the store.

The values also differ if the hint exists and the edit declares the table before it. Commit 652afa5 has only that case, and refuses the first.

**Promise.** A backfill with the job's overrides gives the live job's rows (docs/equality.md, docs/migration.md).

**Cause.** The table index is part of the canonical order. `ReserveHintedTables` and `AppendHintedSources` give the sources another order than the SQL does, and the exported
overrides do not record it.

**Fix.** An edit is refused, as in 0.2.0, if the reserved indexes would give one query's sources another order than its SQL does. The refusal names the
order of declarations that is accepted, with all state. Recording the order in the exported overrides was not built: a backfill without overrides would still differ.

**Cost.** Such an edit must move a declaration, also if no row of the query depends on the order.

**Test.** `tests/integration/job_changes/test_hinted_table_order.py`. Its control starts with the final SQL.
