# Bug 280: `reconcile` repeats a session after a CSV sink's window columns are swapped

Found by the tester of upgrades and connectors. It is the rest of bug 258. Commits 256570b and 6cdd2df have it.

**How it showed.** `reconcile --publish` writes a session at a rollback. An accepted edit swaps the sink's start and end columns. The same
command then publishes the session again and exits with 0, also if the file was archived. Moving the key or adding a column before it is
refused, as intended.

**Promise.** `reconcile --publish` writes each missing session once, however often it is run (VA18).

**Cause.** `ReadCommittedSessions` decodes the earlier row with the current columns, so its end precedes its start. Such a range overlaps no
session, and is neither matched nor passed to `CheckKeysAfterEdit`.

**Fix.** After an edit, a row whose end precedes its start is read with the two swapped. A bound can also be swapped with any other time column, so every row that
`reconcile` has published now goes through the check of [bug 281](bug-281-permuted-keys.md), wherever it seems to lie.

**Test.** `test_an_end_that_is_swapped_with_another_time_column_repeats_no_session` and `test_swapped_window_columns_do_not_repeat_a_session` in `tests/integration/cutover/test_reconcile_sink_rows.py` fail with 6cdd2df.
