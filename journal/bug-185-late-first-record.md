# Bug 185: `reconcile` publishes a short session if the first retained record is late

Found by the tester of the sinks' fixes.

## How it showed

Retention has deleted the first two of the four records of a session that spans a rollback. The first remaining record
of the partition is a straggler of another key. `reconcile --publish` writes the session with 2 records, and prints
`reconciled`. If that record is punctual, the command refuses.

## Promise

The documented rollback counts each record once, and `reconcile` fails unless the omitted records are more than a gap
older than the sessions at the boundary (docs/changing-jobs.md).

## Cause

`SessionHandover::FindMaxOmittedTime` takes the lesser of two bounds on the omitted event times. The one from the first
row holds only if that row is not late, as [the fix of bug 13](bug-013-replay-start.md) notes, and nothing checks that.

## Fix

The bound from the first row is gone. No remaining record can show whether it is late, so only the job's recorded
positions bound the omitted records.

Rejected on paper: a session of that row in the sink proves only that it passed the table's watermark, which can lag
behind its partition's.

## Cost

`reconcile` refuses a later start if the job recorded no position between it and the sessions, as within a backlog that
it read in under a minute. An earlier start helps unless those records have expired. Two tests in
`test_stored_replays.py` relied on the unsound bound, and now let the job record its positions.

## Test

`test_reconcile_publishes_no_short_session_whatever_record_retention_leaves_first` in
`tests/integration/verification/test_incomplete_replay_input.py`. Its first case is the control.
