# Bug 119: `execution.state-recovery.path` is ignored

Found by the tester of the leads about edits, at commit 256570b.

## How it showed

Flink stopped with a savepoint, and its SQL with that setting ran on Lockstep from the group's offsets. The open window had 5 of 10
records, with exit status 0.

## Cause

All of `execution.*` is classed as harmless.

## Fix

Admission refuses the setting and its older name for a job without a checkpoint, and names the cutover. Lockstep cannot read Flink's
state, so no right result exists. A job with a checkpoint still accepts it, as it has no effect there.

## Test

`test_a_first_start_from_a_savepoint_of_flink_is_refused` in `tests/integration/queries/test_migrated_statements.py` fails without the fix.
