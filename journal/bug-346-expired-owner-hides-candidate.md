# Bug 346: The expiry of the owner's offsets hides a candidate's

Found by the second tester of the fixes to the tools and the Kafka connector. It is a regression of the fix of bug 324; 6cdd2df does not have it, and 256570b was not run.

**Symptom.** With `offsets.retention.minutes` = 1, job A stops, and 35 s later job B continues it without naming it. After another 30 s job C names B, reads the topic from
its start, and exits with 0. The test deletes the group instead of waiting.

**Promise.** With `scan.group-offsets.predecessor`, `group-offsets` starts where that job stopped (`docs/kafka.md`).

**Cause.** A candidate no longer commits to `GROUP`, whose retention therefore counts from A's last commit. Without offsets there, `FetchCommittedOffsets` reads no candidate's group.

**Fix.** If the group has no offsets, a starting job reads the candidate list and the named predecessor's group. The owner then has no offset, so a job that names no
predecessor, or `any`, is refused while a candidate is listed.

**Cost.** Deleting `GROUP` alone does not reset a job with candidates. Naming the former owner, as the error prints it, does.

**Test.** `test_a_successor_continues_a_candidate_after_the_expiry_of_the_owner` in `tests/integration/consumer_groups/test_consumer_group_successors.py`. It failed before the fix.
