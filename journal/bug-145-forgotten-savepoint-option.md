# Bug 145: After one start without `--from-savepoint`, the option is silently ignored

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

A job moves to a new store, and the operator forgets `--from-savepoint`. The run fails before it reads a record: "the
path belongs to another job; resume that job with its store, choose another path, or delete the path". The corrected
command fails in the same way. With another path, `--allow-changes` and `--from-savepoint`, the job starts without state
at its group's offsets, and commits a window with 5 of 10 records. Its marker has no gap, and no message says that the
savepoint was not used. Without the first command, the window has 10.

## Promise

Restoring a checkpoint loses no input. `--from-savepoint` is ignored once the store has the job so that the same command
resumes after a crash (docs/changing-jobs.md), but this store has no checkpoint.

## Cause

`AdmitJob` (cluster/jobs/job_admission.cpp) prefers any stored manifest to the savepoint, also one of checkpoint 0 that
a refused start has left. Bug 120 is the same for a manifest of another savepoint.

## Fix

That of [bug 120](bug-120-failed-restore-blocks-savepoint.md): a savepoint replaces a job that has saved no checkpoint in the store.

## Test

`test_a_savepoint_is_restored_after_a_refused_start_without_it` in `tests/integration/job_changes/test_edit_sequences.py`. Its
unmarked case is the control.
