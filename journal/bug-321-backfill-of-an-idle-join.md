# Bug 321: a bounded backfill matches windows that the live join has skipped

Found by the tester of the fixes to the Kafka connector. Commit 88341b46, the fix of bug 85, introduced it. With 6cdd2df the join waits, and every live row is in the backfill. 256570b was not run.

**How it showed.** A job left-joins the TUMBLE aggregates of two topics. The right one gets seconds 2 and 12 and becomes idle, and the left one goes on.
The live job pads the window that ends at second 20. The backfill of `docs/migration.md`, with the job's overrides and `'scan.bounded.mode' = 'latest-offset'`,
matches it. Both exit with 0, and `verify` accepts the live job. If the idle topic has one later record, the two agree.

**Promise.** `run --overrides` gives the live job's rows from the same input (EQ11). A bounded run only adds the windows that were still open.

**Cause.** A bounded table ends after its last record and its last override, here `idle`. Its watermark then becomes the maximum, and its aggregate fires before the join
has passed that window. While joins waited for idle tables, an early end changed no row.

**Fix.** That commit is undone, so a window join waits for an idle table again. The [later fix of bug 85](bug-085-idle-table-stalls-join.md) defers the ends in the exported overrides.

**Not built.** Deferring the end of an idle table until the other tables of its joins have ended. The engine and the reference each decide a table's end from that table alone,
and a table can become idle and end in one step. The new rule would also have to be checkpointed.

**Test.** `tests/integration/verification/test_idle_join_backfill.py`, which fails with that commit.
