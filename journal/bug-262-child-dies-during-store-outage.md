# Bug 262: `run --nodes` exits if a child dies during an outage of S3

Found by the tester of the cluster's fixes. Commits 256570b and 897b4eb have it too.

**How it showed.** S3 answered 503 for 12 s, and one of three children was killed meanwhile. The parent exited with 3 ("failed 8 times"), which ended the two
healthy nodes. This showed in every run. Without the kill, the job continues after the outage.

**Promise.** `run --nodes` continues while one node is left (CL2), and the job continues when the store is back (CK18, ST5).

**Cause.** After each exit of a child, `RunChildNodes` calls `ReadOwnJob` on a store that has only the S3 client's retries. The fix of bug 129 covers only the calls before the start.
By the code, the read of the outcome after the job's end has no further retries either.

**Fix.** If the read after a child's exit fails with a transient error, the parent assumes that the job is active; the nodes exit by themselves when it ends.
Waiting for the store there was rejected, since the parent would not handle signals meanwhile. For that reason the read of the outcome is unchanged:
an outage that begins just after the job's end makes `run` exit with 3, and the same command then reports the outcome.

**Test.** `test_run_outlasts_the_death_of_a_child_during_an_outage_of_s3` in `tests/integration/monitoring/test_reported_status.py`.
It was an expected failure before the fix.
