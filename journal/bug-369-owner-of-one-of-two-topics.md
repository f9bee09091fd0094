# Bug 369: The successor of a job that has lost one topic repeats the other

Found by the fourth tester of the fixes. It is a rest of bug 359. 256570b and 6cdd2df lack the option `scan.group-offsets.predecessor`.

**Symptom.** Jobs A and B of one group read one topic each. Job C replaces both with `any`, in one table. A runs again and takes its topic back, and C continues.
Job D names C, repeats what C has read of B's topic since then, and exits with 0. Without A's second run, it repeats nothing.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** After the conflict, C commits both topics only to `GROUP.lockstep.JOB`. It still owns B's topic, and `AddPrivateOffsets` ignores the private offsets of an owner.

**Fix.** `AddCandidates` advances the owner's offsets to those entries of its private group that name another job. That holds for every reader, also with `any` or no predecessor,
and includes the partitions that the group lacks. Committing the remaining topics to the group was rejected, since a conflict in one topic is documented to prevent the table's commit.

**Cost.** A job that is not the owner reads the owner's private group at its start and at each commit.

**Test.** `test_a_successor_continues_a_job_that_has_lost_one_of_its_topics` in `tests/integration/job_changes/test_replacement_edge_cases.py`, and
`test_a_job_continues_an_added_partition_that_only_the_private_group_of_the_owner_has` in `test_former_group_owners.py`. Both fail with 652afa5.
