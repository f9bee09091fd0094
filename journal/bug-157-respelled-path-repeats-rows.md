# Bug 157: Another spelling of a shared path lifts the refusal of a query that repeats rows

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

Two sink tables write `output/totals`. An edit makes one query read a copy of its source from the start, and spells that
query's path `output/totals/`. The edit is accepted, and the query publishes its earlier windows to the same directory
again. With the unchanged spelling, it is refused with "would ... repeat results".

## Promise

A new query that could repeat a removed query's results in its sink is refused (docs/changing-jobs.md).

## Cause

`QueryChanges::HasDestinationOf` compares a hash of the options' text, so the query has no predecessor.
`SinkClaims::CheckNewSinks` compares real destinations, but accepts a new sink whenever a kept table also writes there.

## Fix

The spec lists each spelling of a sink's location with the id that its directory reported (`sink_locations`). Checkpoints add the claimed
sinks, so removed ones stay known, and admission reads the id of each new sink. `IsSameLocation` then decides about predecessors, markers,
gaps and skipped output. Normalizing the path's text was rejected, because it misses symbolic links and mounts.

The cost: admission reads one small file for each new file sink.

## Test

`test_a_query_that_would_repeat_rows_in_a_shared_path_is_refused` in `tests/integration/job_changes/test_edit_sequences.py`. The cases with a
trailing slash and a symbolic link fail without the fix.
