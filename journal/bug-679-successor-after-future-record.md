# Bug 679: one future-dated record makes a successor at a boundary accept a partial window

Found by the tester of the operator's tools.

**How it showed.** A bounded job had read a record of the year 2099, and ended inside its last window. Its successor was accepted, and that window kept 6 of 11 records.

**Cause.** The search for unread records took any event time beyond the boundary for the partition's watermark, whereas a job ignores outliers.

**Fix.** `PassageTracker` in `replay/unread_input.cpp` applies both outlier rules. A time beyond `scan.watermark.max-lead` proves nothing. In watermark order, a jump over the boundary counts only until one of the next 16,384 rows returns before it.

Starting from the checkpoint's watermarks was not possible, since the end of a bounded input raises them to the maximum.

**Cost.** In watermark order, a single straggler after such a jump refused the successor, until [bug 739](bug-739-straggler-refuses-successor.md). The rules take their options from the successor, since a checkpoint has only their hashes.

**Test.** `test_an_outlier_does_not_pass_the_boundary` in `test_successor_starts.py`.
