# Bug 527: `verify` passes sinks without rows, and stale last messages

Found by the testers of the operator's tools and of the leads.

**How it showed.** After all 2,030 rows of three sinks were deleted, `verify` printed `verified`. It also passed a topic in which 64,000 of 100,010 keys ended with an older window.

**Cause.** Rows were due by watermark, which a table without a WATERMARK never raises, with exceptions for two kinds of query. A topic of windows was compared as a multiset.

**Fix.**

- After a stop, all rows are due for every query that only records drive (`IsDrivenByRecords`). That includes an inner interval join, whose watermark a quiet table holds.
- In a running job, the reference marks the rows of the records before the earlier checkpoint's positions, unless that checkpoint can have unapplied rows of the query.
  Excluding every join from this rule was tried first, and left a killed job undecided although its checkpoint had no work left.
- A sink for which the reference has rows, of which none is due, is undecided.
- Every sink whose rows replace each other is read into a table of last rows, which must have each key's last due row or a later one.

**Cost.** A busy job with a regular join over tables without a WATERMARK can be `incomplete` until it is stopped. A keyed sink is sorted once more.

**Test.** `tests/integration/verification/test_rows_without_watermark.py`, and `test_planted_errors_in_a_topic_are_found` in `test_keyed_sinks.py` beside it.
