# Bug 361: An empty added partition makes a job name its predecessor

Found by the third tester of the fixes. It is a regression of the fix of bug 343. 6cdd2df does not have it.

**Symptom.** A topic gains a partition, and a trial reads no record. The next job is refused: one job is "without an offset" and the other "at 0", although its reset policy
`earliest` gives 0 too. Without the added partition it runs.

**Promise.** The error says that the jobs have stopped at different offsets, but both choices give the same rows.

**Cause.** `FetchCommittedOffsets` compares the candidate's offset with -1, before the reset policy applies.

**Fix.** Where the owner has no offset, the comparison uses the offset that the reset policy gives.

**Test.** `test_an_empty_added_partition_requires_no_predecessor` in `tests/integration/consumer_groups/test_job_start_offsets.py`.
