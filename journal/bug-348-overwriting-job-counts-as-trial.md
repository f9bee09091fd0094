# Bug 348: A job that overwrites one table's offsets counts as a trial

Found by the second tester of the fixes to the tools and the Kafka connector. It is a regression of the fix of bug 322; 6cdd2df does not have it, and 256570b was not run.

**Symptom.** A recurring job reads one topic at `group-offsets` with `scan.group-offsets.overwrite`, and another from `earliest-offset` with the same group. Its third run fails
with "the jobs of group ... have stopped at different offsets", although no trial has run.

**Promise.** `scan.group-offsets.overwrite` takes over the group of a job that has stopped (`docs/kafka.md`).

**Cause.** An overwriting commit names one owner, and the first run still owns the other topic. So `AddCandidates` takes the second run's offsets as created by a trial.

**Fix.** An overwriting commit names the owner `overwritten` before the job, so its offsets never count as created by a trial.

**Test.** `test_a_recurring_job_that_overwrites_the_offsets_of_one_table_is_no_trial` in `tests/integration/consumer_groups/test_consumer_group_successors.py`. It failed before the fix.
