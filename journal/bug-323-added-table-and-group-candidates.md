# Bug 323: a job cannot gain a table at `group-offsets` while its group has a candidate

Found by the tester of the fixes to the Kafka connector. Commit 1e524fc2, the fix of bug 36, introduced it; 6cdd2df accepts the edit. 256570b was not run.

**How it showed.** Job B starts at the group offsets of job A, without `scan.group-offsets.predecessor`, and is stopped. An edit that adds a table with the same topic and
group exits with 2: "the jobs of group ... have stopped at different offsets", one of which is B itself. The same edit of A is refused after a trial.

**Promise.** A new table at `group-offsets` of a group to which the job commits starts where the job did (`docs/changing-jobs.md`).

**Cause.** `InheritGroupStart` lists the partitions before it copies the job's own start offsets. The listing fails on the ambiguous offsets that the copy would replace.

**Fix.** That listing ignores the candidates of the topics whose start offsets are copied.

A recurring job with `'scan.group-offsets.predecessor' = 'any'` got the same error after a trial, because only its commits understood `any`. It now starts at the
owner's offsets, which `test_a_recurring_job_reads_the_records_of_a_trial` shows. Both tests failed before the fix.

**Test.** `test_a_job_that_started_at_the_offsets_of_another_can_gain_a_table` in `tests/integration/consumer_groups/test_consumer_group_trials.py`.
