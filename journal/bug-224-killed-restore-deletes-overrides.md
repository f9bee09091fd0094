# Bug 224: a killed restore deletes the overrides of the restore that it replaces

Found by the tester of the control plane.

## How it showed

A job is restored and killed before its first checkpoint. A restore of an older savepoint stalls on S3 and is killed.
The first savepoint is given again. The job runs without that savepoint's overrides, and `verify` exits with 1. The
overrides remain if the second restore runs until the sinks refuse it. 897b4eb has the bug too; 256570b never replaces
a restore.

## The promise

Overrides are never deleted, and a replay gives the live job's rows (CK13, EQ11).

## The cause

The fix of [bug 167](bug-167-delayed-restore-deletes-overrides.md) is incomplete. `ImportSavepoint` still deletes the
overrides before the log names the new savepoint. After a failure in between, `SelectSavepoint` finds the earlier
`restored_manifest_key` and does not import that savepoint again.

## The fix

The overrides and the log cannot change in one step. So an import first creates an empty object beside the manifest whose overrides
it is about to change. A job with such a manifest imports its savepoint again, and is refused without one.

## The test

`test_killed_restore_keeps_the_overrides_of_the_earlier_restore` in `tests/integration/job_changes/test_replaced_restore.py`. Its
first case is the control.
