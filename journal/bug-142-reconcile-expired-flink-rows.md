# Bug 142: `reconcile` repeats a session of Flink whose row has expired

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

Both engines drop a late record that would have joined two sessions around a cutover, and Flink commits the earlier
session. `reconcile --publish` correctly publishes nothing. Flink's row is then archived, or expires, while the input is
still retained. A later `reconcile --publish`, as a rollback requires, publishes that session to the job's sink and
prints `reconciled`.

## Promise

Each record is counted once across a cutover, and a repeated command publishes nothing twice (docs/migration.md,
docs/changing-jobs.md).

## Cause

Every command examines both boundaries again, and `SessionHandover::ClassifyRow` takes the absence of a row for proof
that Flink never committed it. Nothing records that a boundary was reconciled. Bug 118 has the same effect for rows that
`reconcile` itself published, but a record of those rows does not cover Flink's.

## Fix

`ReconciliationLog` keeps, in the job's store and savepoints, every row at a boundary that a command has seen or published.
Later commands count those as committed. It also records that a cutover is reconciled, after which no session before it
is published: a late record could otherwise make a session span the cutover whose row was never logged.

Rows are logged before their publication, and again after it. A command that follows a crash publishes the same shard,
which the sink ignores. Entries are created conditionally, so of two concurrent commands with different rows one fails.

`--publish` now needs write access to the store. A row that expires before any command of this release has seen it is
still taken for missing, since nothing shows that it existed. A file sink recognizes a shard only by its file, so a
command that crashed must be repeated before that file is archived.

## Test

`test_a_reconciled_cutover_does_not_repeat_an_expired_row_of_flink` in `tests/integration/cutover/test_reconcile_command.py`.
Its case `True` fails with commit 897b4eb, as do the next test there and `test_a_savepoint_keeps_what_was_reconciled`.
