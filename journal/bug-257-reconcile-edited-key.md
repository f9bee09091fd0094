# Bug 257: `reconcile` repeats a session of Flink after an edit of the key's output expression

Found by the tester of the formats' and tools' fixes. It is a remaining case of bug 118. Commits 256570b and 897b4eb have it too.

## How it showed

Flink commits a session before the cutover. A late record, which both engines drop, would have joined it with the job's next one.
After the cutover, the query's output column `k` becomes `UPPER(k)`. The first `reconcile --publish` then publishes Flink's
session again with the new key, and exits with 0. With `LOWER(k)`, which leaves the key's value unchanged, it publishes nothing.

## The promise

A cutover counts each record once (VA16), and `reconcile --publish` writes only missing sessions (VA18).

## The cause

`SessionHandover::FindSpanningSessions` refuses only a query that was added or replaced after the boundary. An edited one
recomputes the cutover with its new expressions, so `ReadCommittedSessions` finds no key for Flink's row.

## The fix

After an edit of the sink's query, `CheckKeysAfterEdit` examines each committed row that the job does not emit and whose
time overlaps a session that could be published. The current query must give the row's key to a record at the start or the end
of the row's session. Otherwise the command refuses before it publishes, or skips a cutover if the job has reached the rollback.
Reverting the edit ends the refusal. It costs one more pass over the input, only for such rows.

Refusing every edited query was rejected: a sink stays marked as changed, so its sessions could never be published. The check
cannot detect an edit that only permutes keys whose records have the same times, as the store lacks the earlier SQL.

## The test

`test_an_edited_key_column_does_not_repeat_a_session_of_flink` in `tests/integration/cutover/test_reconcile_sink_rows.py`.
It failed before the fix.
`test_swapped_keys_are_refused_until_the_edit_is_reverted` covers a rollback and the remedy.
