# Bug 670: a job fails if PostgreSQL's catalogs are hidden (open)

**Found by** the second tester of the fixes of sinks. It is the remainder of bug 652, and a regression: release 0.4.0 runs in each case.

**Cause.** The fixes of PostgreSQL's bugs read `pg_settings`, `pg_database` and `pg_rewrite`, and call `pg_stat_get_activity` and `pg_lock_status`. They stay, because most of them prevent lost rows, and
this failure loses none.

**Left to try.** Read the timeouts with `current_setting`, and let a session stay idle if the count of connections is denied. No fix was attempted.

**Test.** `test_job_runs_without_a_catalog_privilege` is expected to fail.
