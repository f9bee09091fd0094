# Bug 530: a `jdbc` source copies a rewritten table as empty

The tester of the connectors started a job while another transaction ran `TRUNCATE` and `INSERT`, a rewriting `ALTER TABLE`, or a swap of two
names. The job read 0 of 1,000 rows for good, and `verify` passed. `verify` of a sink read an empty table in the same way.

`COPY (SELECT ...)` was the first statement to lock the table. It keeps the snapshot that it took before the wait, and these commands leave
no row that an older snapshot can see.

The invariant: the transaction that reads or writes a table has locked it, and has read its definition under that lock. `BeginTableRead` begins
a transaction, waits with `SELECT ... LIMIT 0`, and describes the table; the COPY then takes a new snapshot. `LOCK TABLE` was not used, because
it refuses materialized views and foreign tables, and needs a privilege on the whole table.

The cost is five more round trips for each copy. Tests: `test_source_that_waits_for_a_rewrite_copies_all_rows` and
`test_verify_that_waits_for_a_rewrite_reads_all_rows`.
