# Bug 103: Valid edits are refused

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

In America/New_York, with the watermark at 12:00, `lockstep.window-end.until` was refused for every hour up to 17:00.

## Cause

The local bound was compared with the greater of the watermark and its local time, whatever the type of the event time.

## Fix

The bound is converted to each table's event time, and compared with that table's watermarks.

## Test

`test_a_rollback_an_hour_after_the_watermark_is_accepted_outside_utc` in `tests/integration/job_changes/test_valid_edits.py` fails without the fix.

## A new sink beside a hint

A hinted table took the next index where a query first used it, so a new CREATE TABLE statement, or a removed or reordered query, moved it. Partition ids in state,
overrides and the audit trail contain that index, so it cannot be remapped. Numbering hinted tables differently would not help existing jobs. Admission now records their
names and indexes in the spec, and every command that has the spec compiles the job with them (`hinted_tables.cpp`). The index of a removed one stays reserved. It costs a second
compilation of such a job. A job that runs with `--overrides` is still refused. `test_a_job_with_a_hint_can_gain_a_sink` fails at 6cdd2df.

## The broad refusals

A change of `scan.order` was refused if any table had two scan modes. Only the queries of the changed table change their mode, so only their tables count now.
`test_scan_order_change.py` has that case, which fails at 6cdd2df. The remaining refusal names its remedy in docs/changing-jobs.md; without it a query would take another's positions.

The refusals after a kill end with a clean stop, which they name, and so remain. Bug 279 narrowed the one for spilled state.

## Overrides and views

Overrides refer only to sources, so a job with `--overrides` now takes the reserved indexes if no source moves. A new hint in a view shifted the tables that are declared after the
view; `AppendHintedSources` now gives it an index after all tables. Both tests are in `test_remaining_edit_limits.py`, and fail at 652afa5.

## What remains

That file has two marked cases. A job with a hinted source and `--overrides` cannot gain a table before that hint: the overrides are read and hashed by index before the store
is opened. After a kill, `--dry-run` takes the job for a running one, and accepts an edit that the run refuses because of spilled input. The store does not tell the two apart,
and refusing both would refuse the preview for every running job that spills.

The marked test of a hint in a view demanded that a changed source hint keep its sink. A changed hint declares another table, which would repeat
that sink's windows, so the test now demands that refusal, and the right rows in a new sink.

## The dry run after a kill

The dry run of an active job now admits the edit as after a kill, and only if that is refused as after a clean stop. It then prints both results, and exits with 0. Probing the leader's
address was rejected: an unreachable leader may be alive, and a live one may be killed before the edit. Both admissions share one function, so the dry run also gained the check of a
new sink's unbounded input, which it had omitted. The marked test demanded exit status 2. Its replacement demands the condition and the reason, and their absence after a clean stop.
