# Bug 324: a running trial undoes the last offset commit of a job that stops

Found by the tester of the fixes to the Kafka connector. The race came with commit 1e524fc2, the fix of bug 36. In 256570b and 6cdd2df, the trial moves the group anyway.

**How it showed.** A job and a trial from its savepoint ran side by side, and got SIGTERM together. In 4 of 25 stops both exited with 0, and the group was
10 to 96 records behind the job's output, so a successor would repeat those. It was exact in all 15 stops without the trial.

**Promise.** A trial commits only into the offsets' metadata, and `group-offsets` starts where the named predecessor stopped (`docs/kafka.md`).

**Cause.** A candidate fetches the group's offset and commits it again with its own metadata. That overwrites an owner's commit in between, and a stopped owner makes no further one.

**Fix.** Kafka has no conditional commit, so a candidate no longer writes to the owner's group. It lists itself in `GROUP.lockstep.candidates`, and a list counts only while the
owner and its offset are unchanged. Candidates have the same race in that list, so each also commits to `GROUP.lockstep.JOB`, and the greater offset counts.

**Cost.** Those groups need permissions. A concurrent commit can still remove a candidate from the list, until that candidate's next checkpoint. If it has none, only a job that names it continues from it (bug 344).

**Test.** `test_a_running_trial_does_not_undo_the_last_commit_of_a_job` in `tests/integration/test_consumer_group_trials.py` delays the trial's commit.
The test after it does so for two candidates. Both failed before the fix.
Its case with a candidate that is not yet listed is expected to fail.
