# Bug 216: a savepoint of another branch is silently ignored

Found by the tester of the control plane.

## How it showed

A move is rehearsed: a savepoint is restored into a new store with test sinks. The original job continues, and is later
stopped and saved again. `run --from-savepoint` with that second savepoint, the new store, new sinks and
`--allow-changes` exits with 0 and does not mention the savepoint. The job has continued from the rehearsal's state and
positions, so its new sinks do not start where the original's end. The command is refused if the rehearsal has saved
fewer checkpoints than the original. 897b4eb has the bug too; 256570b ignores the option in both cases.

## The promise

`--from-savepoint` is refused if the job has a checkpoint that does not continue the savepoint (`CHANGELOG.md`, and the
fix of [bug 120](bug-120-failed-restore-blocks-savepoint.md)).

## The cause

`SelectSavepoint` (`src/cluster/jobs/job_admission.cpp`) compares the job id and the checkpoint number. Copies of a job
reuse numbers, and it does not check that the savepoint's branch is in the manifest's ancestry.

## The fix

`SelectSavepoint` ignores a savepoint only if its checkpoint id and branch are in the history of the store's manifest.

## The test

`test_savepoint_of_another_branch_is_refused` in `tests/integration/commands/test_operator_commands.py`.
Its first case is the control.
