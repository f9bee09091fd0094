# Bug 322: two kinds of trial still make a job's successor skip records

Found by the tester of the fixes to the Kafka connector. It is the rest of bug 36, which 256570b and 6cdd2df have for every trial.

| Trial | Effect | Control |
|---|---|---|
| It starts at a stopped job's group offsets, and reads one more topic. | The successor names the stopped job, as the error advises. It exits with 0 and lacks the added topic's records that the trial read. A warning then advises naming the trial. | Without the trial it has them. |
| It restores the job's savepoint and moves every sink but a `print` or `blackhole` one, which has no location. | The group moves, and the successor skips the trial's records. | Without that sink, the successor is asked for its predecessor. |

**Promise.** `group-offsets` starts where the named predecessor stopped, and a trial does not move the group (`docs/kafka.md`).

**Cause.** Ownership is decided for each topic, so the trial owns a topic without offsets, and `FetchCommittedOffsets` takes the offset of an owner that is not the named
predecessor. `IsRestoredIntoNewSinks` requires every sink to be new, also one that stores nothing.

**Fix.** A job that finds one of its topics owned by another Lockstep job records that owner in the group `GROUP.lockstep.JOB`. Offsets that such a job has created for
another topic count as a candidate's, and the owner has none there. The next job decides that when it reads the offsets, so the topics may belong to different tables. `any` does not
choose in that case, since the creator may be an earlier run of the recurring job. `print` and `blackhole` sinks no longer count as kept sinks.

**Cost.** A restored job that has only such sinks is a possible trial. If two independent jobs share a group and a topic, the second one's successor must name it once.

**Tests.** The first two of `tests/integration/consumer_groups/test_consumer_group_trials.py` and `test_a_successor_reads_the_table_that_only_a_trial_has_read`, which failed before the fix.
