# Bug 183: An added stateless query writes behind its sink's marker

Found by the tester of the edits' fixes. It is bug 30 by another route.

## How it showed

A sink's marker is at second 23. A query without a window is added to that sink, over another table that the job already reads. It is
accepted, and commits a punctual row of second 5.

- If only stateless queries read that table, no gap is recorded.
- If a stateful query reads it, and its latest row is after the marker while its watermark is before it, the change prints a gap. The
  marker has already passed that gap.

The same query is refused if the job has not read the table.

## Promise

A query that joins an existing sink needs a new sink if it has results without a window that could lie behind the marker
(docs/changing-jobs.md).

## Cause

`QueryChanges::FindStartAfterMarker` compares the marker with `FindMaxReadTime`, an upper bound of the rows that were read, and takes
`kMaxWatermark` for a table without ordered positions. Rows that are emitted at once need a lower bound of the rows still to come, which
is the table's watermark. A table without ordered positions has none.

## Fix

For a query that emits rows at once, `FindUnreadRowBound` returns the table's watermark. It returns no bound if the table has no ordered
positions, or if the query would start at stateless positions that are behind them. The least partition watermark alone would refuse
the sink's own table whenever a partition is idle, so the saved watermarks of the table's ordered queries count too.

The cost: such a query needs a new sink if the job was stopped while its stateless queries were behind the stateful ones.

## Test

`test_an_added_stateless_query_writes_nothing_behind_the_marker` in `tests/integration/job_changes/test_edit_remedies.py`. The case `none` is
the control.
