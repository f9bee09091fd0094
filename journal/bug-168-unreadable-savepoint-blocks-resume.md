# Bug 168: the same command no longer resumes a restored job once its savepoint is unreadable

Found by the tester of the control plane's fixes.

## How it showed

A job is restored from a savepoint in S3 into a directory store, saves checkpoints and is killed. The credentials for
the savepoint are then revoked. The same command exits with status 3 and "GET s3://.../savepoint failed: HTTP status
403", although the job needs nothing from the savepoint. A service with a fixed command line therefore stays down. It
shows in every run. The job resumes with valid credentials, and with release 256570b.

## The promise

`--from-savepoint` is ignored once the store has the job, so the same command resumes after a crash (ED21, CK4).

## The cause

`SelectSavepoint` (`src/cluster/jobs/job_admission.cpp`) reads the savepoint at every admission, to compare it with the
job. It accepts a missing savepoint, but any error of that read fails the admission, also when the job has saved
checkpoints since its restore.

## The fix

An unreadable savepoint gives a warning if the job has saved a checkpoint, or was restored from that location. Otherwise it is still an
error, so that a mistyped path cannot leave an outdated savepoint in effect.

## The test

`test_same_command_resumes_after_access_to_the_savepoint_has_ended` in `tests/integration/cluster/test_control_plane_faults.py`.
