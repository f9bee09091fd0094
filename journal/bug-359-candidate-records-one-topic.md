# Bug 359: An overlapping candidate records only its first topic

Found by the third tester of the fixes. It is a rest of bug 344. 256570b and 6cdd2df lack the option.

**Symptom.** A table reads two topics. Job B starts at A's offsets, and A commits once more. Job C names B, repeats all that B has read of the second topic since that commit,
and exits with 0. Without A's last commit, it repeats nothing.

**Promise.** `docs/kafka.md`: `group-offsets` starts where the named predecessor stopped.

**Cause.** `AddTopicOffsets` commits one topic to `GROUP.lockstep.JOB` and throws, so the loop never reaches the table's other topics.

**Fix.** A conflict in one topic commits the offsets of all the table's topics to `GROUP.lockstep.JOB`, in one request.

**Test.** `test_a_successor_continues_an_overlapping_candidate_in_both_topics` in `tests/integration/consumer_groups/test_job_start_offsets.py`.
