# Bug 256: a `reconcile` without `--publish` on a wrong directory loses sessions for good

Found by the tester of the formats' and tools' fixes. It is a regression of 02a68d08, the fix of bug 142. Commits 256570b and
897b4eb do not have it.

## How it showed

A command without `--publish` is given the output directory of a backfill instead of Flink's. The next command has Flink's
directory and `--publish`. It publishes nothing and exits with 0, although the session at the rollback is in neither engine's
output. Without the first command, it publishes the session.

## The promise

`reconcile --publish` writes each missing session, and exits with 0 only when nothing is missing (VA18).

## The cause

`Reconciliation::LogResult` records every row that any command has seen, without its origin. `AddLoggedRows` counts it as
committed for any later Flink output, and no option discards the log.

## The fix

A command without `--publish` writes nothing to the store. It could also have marked a cutover as reconciled, with a wrong
directory or a wrong `--flink-until`. The cost is that Flink's rows may expire only after a command with `--publish`.

A command with `--publish` had the same effect. Binding the log to one directory was rejected: Flink may write elsewhere after a
rollback, and its expired rows at the cutover would then be published again. The two cases leave the same store and the same
directories, so no default is right for both.

The log now records the path or topic of each row of Flink. A command is refused if another location had boundary rows that the
present one has never had. `--keep-flink-output` and `--discard-flink-output` state which case it is; the second also reopens a
cutover that only the discarded location had reconciled. A moved directory with the same rows needs neither.

The cost is one more option after Flink's output has moved, and a second copy of its boundary rows in the log. Wrong files that are
replaced under the same path look like expired ones; `--discard-flink-output` accepts that path too.

## The tests

In `tests/integration/cutover/test_reconcile_sink_rows.py`, `test_a_comparison_with_another_directory_loses_no_session` failed before the
first fix. `test_publishing_with_another_directory_loses_no_session` and the test after it fail with 6cdd2df.
