# Bug 143: Moving a sink shortens the gap of its added query

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

A SESSION query with a gap of one minute is added. It emits no window that starts before 00:01:24.001, and its sink's
gap ends there. The sink is then given another path. The change and the new marker report a gap that ends at
00:00:24.001, but the query still omits the session that starts at 00:00:40. That row is in no sink, lies outside
`gaps`, and `output_watermark` passes it. For a cascade of windows, the code gives a difference of up to the inner
window's size.

## Promise

`output_watermark` promises every row outside `gaps` (docs/changing-jobs.md).

## Cause

`QueryChanges::Apply` erases the gaps of a sink with a new destination, and `KeepQuery` records a new one up to
`FindLocalTimeBound`. It ignores the query's `min_window_start`, which can be later and still filters the output.

## Fix

`RecordGapsOfMovedQuery` ends the gap no earlier than the query's `min_window_start`, and adds the gaps of the outliers that it
omits. It costs nothing.

## Test

`test_the_gap_of_a_moved_sink_covers_the_windows_that_its_added_query_omits` in
`tests/integration/job_changes/test_edit_sequences.py`. Its case without a move is the control.
