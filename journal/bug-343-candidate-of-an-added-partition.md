# Bug 343: A successor resets a partition that only a candidate has read

Found by the second tester of the fixes to the tools and the Kafka connector. It is a regression of the fix of bug 324; 6cdd2df does not have it, and 256570b was not run.

**Symptom.** Job A stops, the topic gains a partition, and job B continues at `group-offsets` without naming A. Job C names B. It repeats B's records of the new partition, or with
`'properties.auto.offset.reset' = 'latest'` skips the later ones, and exits with 0. If the topic grows before A, C is right.

**Promise.** With `scan.group-offsets.predecessor`, `group-offsets` starts where that job stopped (`docs/kafka.md`).

**Cause.** B's offset of that partition is only in `GROUP.lockstep.candidates` and `GROUP.lockstep.JOB`. `AddCandidates` and `FetchCommittedOffsets` visit only the partitions of `GROUP`.

**Fix.** `AddCandidates` reads `GROUP.lockstep.JOB` of each listed candidate and of the named predecessor, for all partitions, both at the start and at each commit.
The owner has no offset in an added partition, so naming it, or `any`, applies the reset policy there.

**Cost.** Each commit of a job that is not the owner makes one more request for each candidate.

**Test.** `test_a_successor_continues_a_candidate_in_an_added_partition` in `tests/integration/consumer_groups/test_consumer_group_successors.py`. It failed before the fix.
