# Bug 258: `reconcile` fails for good once a reconciled CSV sink has gained a column

Found by the tester of the formats' and tools' fixes. It is a regression of 02a68d08, the fix of bug 142. Commits 256570b and
897b4eb do not have it.

## How it showed

A cutover is reconciled, the files of the CSV sink are archived, and an accepted edit adds a column. At the rollback, `reconcile
--publish` fails with "a committed row of sink `sessions` has no session", and quotes an archived row. The sessions at the
rollback stay unpublished. If the cutover was never reconciled, they are published.

## The promise

The documented rollback counts each record once (VA16), and `reconcile --publish` writes each missing session (VA18).

## The cause

The reconciliation log holds the rows' bytes, and is never deleted. `SessionHandover::ReadCommittedSessions` decodes them with the
sink's current columns, even if the cutover is skipped.

## The fix

Once a cutover is reconciled, `PruneCutoverRows` removes the logged rows that can affect no later result, so any change of the
columns may follow. For the remaining rows, and those still in a sink, the decoder of a changed CSV sink reads an absent
field as NULL. `CheckKeysAfterEdit` refuses a key that is misread this way.

A CSV row that is still needed, such as one at the rollback, remains unreadable after its window columns have moved or a column
was removed. The command then fails before it publishes, until the edit is reverted.

## The test

`test_a_rollback_is_reconciled_after_a_sink_has_gained_a_column` in `tests/integration/cutover/test_reconcile_sink_rows.py`.
It failed before the fix.
`test_a_rollback_is_reconciled_after_the_columns_were_reordered` covers the pruning.
