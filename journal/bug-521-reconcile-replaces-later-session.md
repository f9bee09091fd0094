# Bug 521: `reconcile --publish` replaces a later session

Found by the tester of the operator's tools.

**How it showed.** With a PRIMARY KEY of the user alone, 20 of 20 users had the session of 11:45 instead of that of 12:30.

**Cause.** A missing session was published as an ordinary upsert, whatever its key held by then.

**Fix.** `UpsertedSessions` reads the sink, and leaves out each missing row whose key has a later session there or among the missing rows. It does so again for
rows that a crashed command has logged. A topic has no conditional write, so the job must be stopped while a row is published under a key without a window column.

**Cost.** That stop, and one more read of the sink. Nothing can exclude a concurrent write by Flink to the same table.

**Test.** `test_a_missing_session_replaces_only_an_earlier_one` and `test_a_running_job_must_stop_for_a_key_without_a_window` in `tests/integration/postgresql/test_jdbc_reconcile.py`.
