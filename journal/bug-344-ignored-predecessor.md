# Bug 344: A named predecessor is ignored after a later commit of the owner

Found by the second tester of the fixes to the tools and the Kafka connector. It is the rest of bug 36; 6cdd2df, which lacks the option, repeats the same records, and 256570b was not run.

**Symptom.** Job B starts at the offset 10 of job A without naming it. A commits 20 and stops, and B stops at 30. Job C names B, starts at 20, and exits with 0.
Without A's last commit, C starts at 30.

**Promise.** With `scan.group-offsets.predecessor`, `group-offsets` starts where that job stopped (`docs/kafka.md`).

**Cause.** A's commit makes the candidate list obsolete, and B cannot enter it again. `FetchCommittedOffsets` takes the owner's offset if the predecessor is not listed, although
`GROUP.lockstep.JOB` has B's.

**Fix.** The named predecessor's offsets come from `GROUP.lockstep.JOB` even if it is not listed. Its successor takes the group only if the owner is still the one that those
offsets name. A job that names no predecessor, or `any`, starts at the owner's offsets as before, since a job that ran beside the owner is most likely a trial.

**Test.** `test_a_successor_continues_a_candidate_that_overlapped_the_owner` in `tests/integration/consumer_groups/test_consumer_group_successors.py`. It failed before the fix.
