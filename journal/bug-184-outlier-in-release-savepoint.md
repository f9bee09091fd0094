# Bug 184: A query that is added to a savepoint of release 0.2.0 lacks an outlier

Found by the tester of the edits' fixes. It is bug 31 by another route.

## How it showed

Release 0.2.0 reads a timestamp outlier and is stopped. Its savepoint is restored with an added query, which commits the outlier's
window with one record less than an equal older query. Neither the change nor the marker has a gap for it. With the job's own store
instead of the savepoint, the window is omitted and is a gap. The report of bug 31 names this cost, but the documents do not.

## Promise

An added query never emits a partial window. It omits the windows of the outliers that the job has read, and they become gaps
(docs/changing-jobs.md).

## Cause

`ListOutlierRanges` reads the outliers of release 0.2.0 from the audit trail, which a savepoint lacks. It does not compare the number
that it finds with `outlier_count - ranged_outlier_count`, so admission goes on as if there were none.

## Fix

`ListOutlierRanges` compares the outliers in the audit trail with the checkpoint's count, and refuses the query if some are missing.
Their times are stored nowhere else, so any later window could be partial. The refusal names a new table, which reads the outlier
itself, and the other queries keep their state. It also covers an expired audit trail, and a job that was restored earlier.

The cost: such a table accepts no new query for the rest of the job's life.

## Test

`test_a_query_that_is_added_after_an_outlier_of_a_release_emits_whole_windows` in `tests/integration/job_changes/test_edit_remedies.py`. The
control uses the store. The savepoint's case expects the refusal, and follows it.
