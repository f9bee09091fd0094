# Bug 324: a running trial undoes the last offset commit of a job that stops

Found by the tester of the fixes to the Kafka connector. The race came with commit 1e524fc2, the fix of bug 36. In 256570b and 6cdd2df, the trial moves the group anyway.

**How it showed.** A job and a trial from its savepoint ran side by side, and got SIGTERM together. In 4 of 25 stops both exited with 0, and the group was
10 to 96 records behind the job's output, so a successor would repeat those. It was exact in all 15 stops without the trial.

**Promise.** A trial commits only into the offsets' metadata, and `group-offsets` starts where the named predecessor stopped (`docs/kafka.md`).

**Cause.** A candidate fetches the group's offset and commits it again with its own metadata. That overwrites an owner's commit in between, and a stopped owner makes no further one.

**Fix.** Kafka has no conditional commit, so a candidate no longer writes to the owner's group. It lists itself in `GROUP.lockstep.candidates`, and a list counts only while the
owner and its offset are unchanged. Candidates have the same race in that list, so each also commits to `GROUP.lockstep.JOB`, and the greater offset counts.

**Cost.** Those groups need permissions.

**Test.** `test_a_running_trial_does_not_undo_the_last_commit_of_a_job` in `tests/integration/consumer_groups/test_consumer_group_trials.py` delays the trial's commit.
The test after it does so for two candidates. Both failed before the fix.

## A candidate that the list has lost

A concurrent commit can remove a candidate from the list, and one that has stopped never enters it again.

**Fix.** A candidate's private group, which has one writer, also records the owner's offset. A job that names no predecessor finds those groups with ListGroups, and counts the ones that
match the present owner and offsets. It does so only if the list has an entry for the topic, which the removing commit leaves. Brokers list the groups that a client may describe, so no new permission is needed.
Spreading the list over several groups by a hash was rejected, since it only makes the race rarer.

**Cost.** Such a start needs an answer from every broker, and one request for each private group. The case `is_listed=False` of the second test fails with 652afa5.

## Without access to the prefix `GROUP.lockstep.`

**Narrowed.** If the private group is denied, an entry as a candidate in another topic's metadata now shows that a trial has created a topic's offsets. The case `has_own_table` of
`test_a_successor_reads_the_added_topic_of_a_trial_without_access_to_the_candidate_groups` fails with 652afa5.

**Still open.** A backfill has no such entry, and the owner's next commit removes a trial's. `test_a_recurring_job_reads_the_added_table_of_a_backfill_without_access_to_the_candidate_groups`
is expected to fail. The trial can also undo a commit: if it may write only its owner's offset, it either writes that unconditionally or leaves no trace, which was bug 347.
Refusing such a job would also refuse the ordinary successor of a user whose ACLs date from release 0.2.0.

**Closed** by [handing jobs over through the store](handover-through-the-store.md), which removed the mechanism above.
