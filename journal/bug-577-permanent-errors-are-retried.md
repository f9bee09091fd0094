# Bug 577: permanent errors are retried forever

The tester of the public reports saw a source restart 14 times in 45 s under a `statement_timeout`, and the same under `temp_file_limit`. `IsTransientState` accepted the whole classes 53 and 57. Both codes now fail the job.
That alone would fail a healthy job whenever `CREATE INDEX` holds its table for longer than the timeout. So a session with a `statement_timeout` and no `lock_timeout` sets the latter to half of it, and that error is retried.
`pg_cancel_backend` has the code of a statement timeout, and so fails the job too.

The stress tester saw a new job retry a wrong registry password without end. A refused credential failed only a job that had never started an attempt, but the registry is first contacted within one. It now fails any job without a
checkpoint. A job that has saved one before its first row still retries, with a warning, as it must while a secret is rotated.

Tests: `test_statement_timeout_fails_a_slow_scan`, `test_wait_for_a_lock_outlasts_the_statement_timeout` and `test_new_job_fails_with_a_wrong_registry_password`.
