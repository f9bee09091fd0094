# Bug 291: `reconcile` repeats the sessions of Flink that expire before the first `--publish`

Found by the tester of the leads. Commits 256570b and 6cdd2df have it. It is the rest of bug 142, which the fix of bug 256
widened.

**How it showed.** Flink commits a session that spans a rollback, and `reconcile` without `--publish` prints `reconciled`. Flink's
row then expires from its topic, or its file is archived, while the input remains. `reconcile --publish` writes the session to the
job's sink and exits with 0. No late record is needed. If the row is kept, nothing is published.

**Promise.** The documented cutover and rollback count each record once (VA16).

**Cause.** Only a command with `--publish` records the rows that it has seen, and the absence of any other row counts as proof
that Flink never committed it. A topic's start offset above 0 shows that rows have expired, but the command does not report it.

**Test.** `test_reconcile_does_not_repeat_a_row_of_flink_that_expired_after_a_check` in
`tests/integration/test_operating_limits.py`.
