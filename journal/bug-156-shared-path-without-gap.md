# Bug 156: A query that moves out of a shared path leaves no gap there

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

Two sink tables write one path. One is given another path while a window is open, so the old path never gets that
query's row of the window. Its marker passes the window without a gap. If the query is removed instead, the marker stays
before the window.

## Promise

After a query is removed from a sink or a sink moves, the marker stays before the rows that are missing
(docs/changing-jobs.md).

## Cause

`QueryChanges::KeepQuery` records a gap only for the new destination. `RecordRemovedQuery` records one for the other
tables of the old destination, but runs only for removed queries.

## Fix

A query whose sink has moved counts as removed for its earlier destination. The tables that remain there also take over the
earlier gaps of a table that leaves. Their marker then waits for an acknowledgement, as after a removal.

## Test

`test_a_shared_path_has_a_gap_once_a_query_leaves_it` in `tests/integration/job_changes/test_edit_sequences.py`. Its case with a removal
is the control.
