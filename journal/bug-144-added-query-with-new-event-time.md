# Bug 144: A query that is added with a later event time emits a partial window outside its gap

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

One edit changes a table's event time to a column whose values are 30 s later, and adds a TUMBLE count. The change
announces no window before 00:00:24.001. The records that the job has read reach 00:00:54 by the new expression, so the
window at 00:00:50 has 5 of 10 records. It lies outside the gap, and `verify` prints `verified`. If the table has that
event time from the start, all windows are whole.

## Promise

An added query emits only windows that start after every row that the job has read, so never a partial one
(docs/changing-jobs.md).

## Cause

`QueryChanges::RecordEventTimeBounds` and `FindMaxEventTime` bound the rows that were read by the old expression's
watermark. That is valid for another delay, but says nothing about their times under another event time expression.

## Fix

The identity has a fingerprint of each source's event time. When that changes, the spec records the ordered positions. A query with
windows is refused until a later record has raised the watermark of each of those partitions; the refusal names both ways forward. Its
first window then starts one more WATERMARK delay later, because the older records may be that much ahead of the later one.

This rests on the table's own WATERMARK: an older record could lie beyond the bound only if, under the new expression, it would have
made every later record of its partition late. Two exact designs were rejected. Reading the consumed input again at admission takes
as long as the job has run, and fails after retention. Refusing for ever would let one repaired expression block every later edit.

The cost: the edit takes two steps, and a partition that gets no more records needs a new table.

## Test

`test_a_query_that_is_added_with_a_later_event_time_emits_whole_windows` in `tests/integration/job_changes/test_edit_sequences.py`. It demanded
that the combined edit succeed; it now demands the refusal, and the same whole windows after the two steps. The test after it has a
quiet partition. Both fail without the fix.
