# Bug 120: a failed restore blocks the right savepoint, or silently replaces it

**Found by** the tester of job edits.

**How it showed.** The sinks refused an outdated savepoint. The current one was then ignored, and with new sinks the job ran from the outdated one. A forgotten
`--from-savepoint` had the same effect: the corrected command started without state.

**Cause.** Any stored manifest took precedence over `--from-savepoint`, also one that the job had never got beyond.

**Fix.** The record names the savepoint that it was restored from. `SelectSavepoint` lets another one replace it until the job saves a checkpoint. After that, a
savepoint of another job or of a later checkpoint is refused. An earlier savepoint of the same job, or a deleted one, is still ignored, because the
manual promises that the same command resumes.

**Test.** Four tests of replaced, forgotten, refused and repeated savepoints in `tests/integration/job_changes/test_savepoint_admission.py`.
