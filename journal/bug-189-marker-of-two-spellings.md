# Bug 189: a savepoint is refused if two tables spell one path differently

Found by the tester of the sinks' fixes.

## How it showed

Two sink tables write `output/results` and `output/results/`. After a savepoint, the job raises the marker without
publishing a row. Restoring the savepoint with the same SQL fails, because the marker "had other queries or options".
Commit 256570b restores it.

## Promise

A savepoint of a running job can be restored until that job publishes a row (docs/checkpoint-format.md).

## Cause

`ComputeMarkerBaselines` groups the queries by `location_hash`, which hashes the text of the path, whereas the tables
share one marker. So they get two plan hashes, and the marker always conflicts with one. It came with [the fix of bug
25](bug-025-marker-ancestry.md).

## Fix

`ComputeMarkerBaselines` also groups the tables whose claims returned the same destination id. Since the ids are known
only after all claims, a claim now returns the markers, and `SinkClaims` checks them afterwards.

Rejected on paper: normalizing the path misses symbolic links, and would change stored identities.

## Cost

No further request.

## Test

`test_a_savepoint_is_restored_after_its_job_has_only_raised_the_marker` in
`tests/integration/completeness/test_marker_consistency.py`. Its first case is the control.
