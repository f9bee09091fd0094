# Bug 652: a job fails on a server that hides its system views

The tester of the PostgreSQL fixes revoked `pg_stat_activity`, `pg_roles` and `pg_locks` in turn, and each failed the job. This was a regression of the fixes of 574 and 533.

The test for free connections only decides whether a session may stay idle, so it is now omitted without the privileges. The checks of the transaction's own locks call `pg_lock_status()` instead of the view.
Ending a paused node's session still needs the views, as in release 0.4.0.

The cost is one statement for each new session. Test: `test_job_runs_without_access_to_a_system_view`.
