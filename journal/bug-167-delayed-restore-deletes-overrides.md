# Bug 167: a delayed restore deletes the overrides of the job that runs from the same savepoint

Found by the tester of the control plane's fixes.

## How it showed

`run --from-savepoint` is paused while it reads its savepoint. The same command is started again on the same store,
records watermark overrides and commits rows. When the first process continues, it deletes those overrides and then
resumes the job without a warning. `audit --overrides` no longer lists them, and `verify` reports the committed rows as
unexpected. Nothing can recompute them, so a backfill gives other rows than the live job. It shows in every run, and the
overrides remain if the first process never continues. Release 256570b refuses the first process when it continues.

A failed restore has the same effect without any concurrency. A job is restored, and is killed before its first
checkpoint. The restore of an older, damaged savepoint then fails. The first savepoint is given again, and the job runs
without that savepoint's overrides.

## The promise

Every decision that depends on timing is recorded, and a replay gives the live job's rows (EQ11). Overrides are never
deleted (CK13, `docs/checkpoint-format.md`).

## The cause

`ImportSavepoint` (`src/checkpoint/savepoint.cpp`) deletes every override of the job id that the savepoint lacks. It
requires that the store has no checkpoint of that id, but `AdmitJob` decides that from a log entry that it has read
earlier, and the deletion precedes the append that would fence it. `ReserveRestoredJob` reads the log again, but refuses
only a job of another name. A leader that is paused or deposed during an admission runs the same code; that case was not
tried.

The deletion also precedes the copy, which can fail. The log then still names the earlier savepoint, so `SelectSavepoint`
does not import it again.

## The fix

The import copies the parts first, so a damaged savepoint deletes nothing. It then lists the overrides, and reads the log afterwards.
If the job's manifest has changed, it deletes nothing, and `run` starts
its admission again. Otherwise the listed objects predate any checkpoint of the restored job.

## The tests

`test_delayed_restore_keeps_the_overrides_of_the_running_job` and
`test_failed_restore_keeps_the_overrides_of_the_earlier_restore` in `tests/integration/cluster/test_control_plane_faults.py`.
