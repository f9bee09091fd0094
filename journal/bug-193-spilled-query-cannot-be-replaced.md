# Bug 193: A spilled session query that fails while it emits cannot be replaced

Found by the tester of the edits' fixes. Commit 256570b replaced it after the second failure.

## How it showed

A job's only query has spilled sessions, and fails on one of its results. Replacing its aggregate is refused with "spilled input rows
that an operator of several queries has not processed; resume the job unchanged and stop it first". Resumed unchanged, it fails again.
After four rounds the checkpoint no longer advances, and no refusal has named `sink.skip.due-results`.

## Promise

A failed job that is run again processes its spilled input before it reads more, so the edit then succeeds even if it fails again. If
a query cannot emit a window, the refusal after the second failure names `sink.skip.due-results` (docs/changing-jobs.md).

## Cause

A fragment that is loaded to replay its log also emits its due results, so the failure ends the draining while other fragments
still have logs. `ProtectDueResults` calls `CheckInputIsUnchanged` before it considers the option. That check refuses any change of an
operator's members, even if none of the saved ones remains.

## Fix

A failed job with shared logs resumes with `Manifest.holds_results`. Its shards replay those logs and emit nothing, until a checkpoint
without a shared log is saved. If a result then fails the job again, no log prevents the edit, and the refusal names the option.

Dropping the log of an operator whose members are all replaced was rejected: it would not help if a healthy query shares the operator.

The cost: after such a failure, results wait for the replay and one checkpoint, and a spilled fragment is loaded twice. Epoch plans and
checkpoint requests have one more flag.

## Test

`test_a_session_query_that_fails_while_it_emits_is_replaced` in `tests/integration/job_changes/test_edit_remedies.py`. The control does not spill.
The test after it has two nodes, and a second query in the same operator.

## If the replay itself fails

No checkpoint without the log was then ever saved, so the replacement was always refused. Two triggers were reproduced: a logged record with
a NULL event time, whose entry for `scan.skip.records` was refused as consumed, and a LISTAGG that exceeds 2 GiB.

The transform before an ordered aggregate now checks the event time, so that record fails the job before a checkpoint has it, and the skip
works. The check costs one scan of the column's null flags, if it has any. For other failures, and logs that already have such a record, an edit
that keeps no member of the operator is accepted, and the restore discards its shards. A healthy query of that operator must be replaced too.

`tests/integration/skips/test_failed_log_replay.py` has a test for each, and both fail without the fix. They replace the test that
accepted a replacement after the NULL event time.
