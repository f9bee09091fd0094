# Bug 36: a shadow run or a backfill moved the offsets of another job's consumer group

**Found by** the tester of the known issues.

**Symptom.** A shadow run committed to Flink's still empty group, and Flink, started at `group-offsets`, then emitted 1 of 101 records.
A backfill moved a live job's group from 100 to 20, and that job's successor repeated 80 records.

**Cause.** A group without offsets counted as unused, and the commits of all jobs had the same metadata.

**Fix.** While a group has no offsets for a topic, commits go to `GROUP.lockstep`, unless `scan.group-offsets.create` consents. A start at
`group-offsets` reads them there, so a successor still continues after its predecessor. The metadata lists the ids of the jobs that each started exactly at
the previous one's offsets. Only those jobs and the next such successor commit, and an earlier one that still runs removes the later ones from the list.
Offsets of release 0.2.0 have no id, and go to the first job that has read across them.

**Rejected.**

- Protecting an empty group only if the table starts at `group-offsets`. The migration guide gives the shadow run another startup mode than Flink's.
- Committing nothing to an empty group. A successor would repeat all records.
- Never lowering an offset. A backfill that reads further than a stopped job would make its successor skip records.
- `scan.group-offsets.overwrite` as the only consent. A backfill would inherit it with the live job's SQL.

**Cost.** Lag tools show a new group as `GROUP.lockstep` without the option, and that group needs its own permission and one more request per topic and
checkpoint. A job that is created anew with another start than its predecessor's offsets commits only with `scan.group-offsets.overwrite`.

**Tests.** `test_shared_consumer_group.py`, which fails with commit 897b4eb, and `group_ownership_test.cpp`.

## A trial at a stopped job's offsets

**Symptom.** Job A stopped at offset 10. A trial started there, or from A's savepoint, and moved the group to 20. A's successor skipped 10 records.

**No rule can decide it.** Let job T read from 10 to 20, and job B start after it. B must start at 10 if T was a trial, and at 20 if it was A's
successor. The SQL, the stores and the brokers can be equal in both cases, so only the operator knows.

**Fix.** T keeps the group's offset and writes its own into the metadata, as a candidate, unless `scan.group-offsets.predecessor` names A. If a candidate's
offset differs from the group's, B fails before it reads, and names the choices. The option holds a job id, so a trial that copies a successor's SQL does not
inherit its consent. A restored savepoint keeps its job id, so admission gives it another id for consumer groups if all its sinks are new.

**Rejected.** Refusing T at its start would also refuse every shadow run of a running job. A Boolean option would be copied into the next trial.

**Cost.** A successor moves the group only with the option, and has a warning until then. Kafka has no conditional commit, so a candidate's commit
that races with the owner's can undo it until the owner's next checkpoint. The offsets of release 0.2.0 name no job, and still go to the first job that reads across them.

**Tests.** `test_a_trial_at_the_group_offsets_does_not_move_the_group_of_a_stopped_job` and the two tests after it fail with 6cdd2df.
`test_each_successor_continues_after_its_predecessor` described the same history with the opposite result, and now sets the option. So does
`test_a_job_that_starts_at_an_expired_group_offset_commits`.

[Bug 324](bug-324-candidate-undoes-a-commit.md) moved the candidates into other groups.

## The offsets of release 0.2.0

The brokers cannot tell the upgraded job from a trial, but the checkpoint can: the partition descriptors of that release are shorter.

**Fix.** Offsets without an id belong to the owner `unnamed`. A job that has read across them takes them only if it has such a descriptor and was not restored into new sinks, or if it sets a predecessor.
Any other is a candidate. A flag in the job record would also work, but needs a new field in savepoints and in the connectors' interface.

**Cost.** The first new job after an upgrade needs the option too. Once a job has replaced `unnamed`, a predecessor that the group does not list is refused, since it may be that job.
Two jobs of release 0.2.0 with one group still cannot be told apart, and the first to be upgraded takes it.

**Tests.** `test_a_trial_does_not_move_the_offsets_of_release_0_2_0` and `test_a_job_chooses_between_release_0_2_0_and_a_candidate` fail with 652afa5. With a job of the real 256570b,
a trial, a restored trial and a backfill left the group unchanged. The job then took it, both when resumed and when restored from its savepoint.
