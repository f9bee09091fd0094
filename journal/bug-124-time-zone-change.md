# Bug 124: A change of the time zone discards open windows

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

UTC became Europe/London in January. The query was replaced, and 2 of 3 windows were committed.

## Cause

The fingerprints of windows and calls contain the zone's name.

## Fix

Admission compiles the job in each zone that the saved one may have had. A query that then has a saved state fingerprint takes those states
under its new keys, if both zones have the same offsets from its watermark to the latest event time, widened by its windows and a day. Leaving
the zone out of the fingerprints was rejected, as it would orphan existing checkpoints.

With other offsets the query is still replaced: its open windows hold sums over other instants than the new zone's windows cover.

## Test

The first two tests of `tests/integration/job_changes/test_adopted_state.py` fail without the fix.
