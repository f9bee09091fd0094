# Bug 360: A recurring job that overwrites offsets starts at its predecessor in every run

Found by the third tester of the fixes. It is a regression of the fix of bug 344. 256570b and 6cdd2df lack the option.

**Symptom.** A bounded job names a candidate as its predecessor and sets `scan.group-offsets.overwrite`. Its next run with the same SQL starts at the candidate's offsets again,
repeats the first run's records and exits with 0. Before that fix, or without the predecessor in the second run, it continues the first run.

**Promise.** `group-offsets` starts at the committed offsets, as in Flink. The named predecessor has already been replaced, so this needs at least a refusal.

**Cause.** An overwriting commit drops the list of owners, so `AddPrivateOffsets` cannot see that the candidate has a successor.

**Fix.** A new job is refused if the offsets were overwritten, and no longer list the owner that the predecessor's private group names. The error names the overwriting job.

**Cost.** The second run must drop or change the option. If the predecessor commits again after the overwriting job, it counts as that job's candidate, and is continued.

**Test.** `test_a_recurring_job_that_overwrites_offsets_continues_its_predecessor_once` in `tests/integration/consumer_groups/test_job_start_offsets.py`.
