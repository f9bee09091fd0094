# Bug 225: `submit` silently ignores a savepoint that the leader cannot read

Found by the tester of the control plane.

## How it showed

A cluster has a stopped job that was never restored. `submit --from-savepoint` under its name, with a path that the
leader does not have, prints "Job 'job' is running" and exits with 0. The job has resumed without the savepoint's state.
A readable savepoint of another job is refused. 897b4eb has the bug too; 256570b ignores the option in both cases.

## The promise

`--from-savepoint` is refused if the job has a checkpoint that does not continue the savepoint (`CHANGELOG.md`). The fix
of [bug 168](bug-168-unreadable-savepoint-blocks-resume.md) gives a warning for an unreadable one.

## The cause

`SelectSavepoint` (`src/cluster/jobs/job_admission.cpp`) writes that warning to the leader's log, and the reply does not
have it. It also accepts the error when `restored_location` is empty.

## The fix

The reply to a submission has the warning, and `submit` prints it. Refusing a job that was never restored was rejected: 0.2.0 did not
record a restore, and a savepoint of the store's own checkpoint is not imported, so unchanged commands would stop resuming.

## The test

`test_submit_reports_that_it_ignores_an_unreadable_savepoint` in `tests/integration/job_changes/test_replaced_restore.py`.
