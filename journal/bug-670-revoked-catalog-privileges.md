# Bug 670: a job fails if PostgreSQL's catalogs are hidden

**Found by** the second tester of the fixes of sinks. It is the remainder of bug 652, and a regression: release 0.4.0 runs in each case.

**Cause.** The fixes of PostgreSQL's bugs read `pg_settings`, `pg_database` and `pg_rewrite`, and call `pg_stat_get_activity` and `pg_lock_status`. Bug 652 had added a test for three other views, each at its use.

**Fix.** A session asks once which of the optional catalogs it may use (`PostgresConnection::CanAccess`), and each use has a fallback that errs on the safe side. The timeouts come from `current_setting`. The flags
of `pg_class` stand in for rules and triggers. A hidden collation counts as not binary. Without its locks, a sink checks its own table and partitions; if it runs user code, any UNLOGGED or foreign table of the database
fails it, with the GRANT that resolves the doubt.

**Cost.** None with the default privileges. `docs/postgresql.md` lists the effects of the others.

**Test.** `tests/integration/postgresql/test_jdbc_revoked_catalogs.py`.
