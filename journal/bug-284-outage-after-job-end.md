# Bug 284: `run --nodes` reports a finished job as failed if S3 fails just after its end

Found by the tester of upgrades and connectors. It is the rest of bug 262. Commits 256570b and 6cdd2df have it.

**How it showed.** S3 answers 503 for 15 s from the exit of the last child on. The job has finished and its output is complete, but `run`
exits with 3 ("failed 8 times").

**Promise.** `run` waits for an unreachable S3 store (CHANGELOG.md, CK18), and exits with 0 on success (CK6).

**Cause.** The parent reads the outcome with only the S3 client's retries.

**Test.** `test_run_outlasts_an_outage_of_s3_after_the_end_of_its_job` in `tests/integration/monitoring/test_reported_status.py`.

**Fix.** It waits for the store as it does at its start. SIGTERM and SIGINT end that wait.
