# Bug 591: the store of a backfill lacks `shift_timestamps`

Found by the tester of the operator's tools.

## How it showed

A backfill replayed a live job's overrides and had its rows, but `verify` of the backfill printed `different`.

## Cause

`AppendOrderBuffer::ReplayOverrides` applied a shift without recording it. Every other kind was stored again.

## Fix

A replayed shift goes through `SetShift`, like a new one. It is recorded only if it differs from the partition's shift, so a restore, which passes the earlier overrides again, repeats none.

## Test

`test_backfill_stores_the_shifts_that_it_replays` in `test_append_order.py`.
