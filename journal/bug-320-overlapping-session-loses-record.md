# Bug 320: `reconcile` omits a punctual record that a late session of Flink overlaps

Found by the tester of the fixes to the operator's tools. Commits 256570b and 6cdd2df have it.

**How it showed.** The input is that of [bug 314](bug-314-overlapping-session-called-repeated.md), but the job drops the records at 35 and 31, which Flink keeps under its periodic watermark.
Flink commits 31 to 39 with these two. `reconcile --publish` writes 27 to 33 with two records and exits with 0. The record at 32, which was on time for both engines, is in no row.

**Promise.** The documented rollback counts each record once (VA16), and `reconcile` exits with 0 only when nothing is missing (VA18).

**Cause.** `Reconcile` takes every record within the times of a foreign session as committed by it. Flink's session has no record of an earlier one that had fired when the late record extended it.

**Fix.** A record belongs to the own session that was open when it arrived. For a row of Flink that overlaps an own session with other bounds, `IsRowIndependent` runs the query on
the records within the row's bounds, with and without those of that session, and compares the results with the row.
At a cutover, the comparison of times called the job's overlapping session repeated; the same rule decides that now.

**Failed attempt.** The first version checked only partial overlaps. Random inputs with 100 keys, 70% delayed records, a model of Flink's periodic watermark, and sums that identify each record
gave a lost record or a wrong verdict in 3 of 84 jobs, against 17 with 6cdd2df. In those, one session enclosed the other.

**Cost.** If there is such a row, one more pass over the input, with the records within its bounds in memory. Flink records no schedule, so a row that both sets give, or neither, is read as if Flink
had kept the own session's records together.

**Test.** `test_an_overlapping_session_that_only_flink_has_loses_no_record` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.

**Limit.** Two schedules can give Flink the same row from different records, as with a COUNT alone, and the input and the rows are then the same too.
Since [bug 349](bug-349-trial-limit-of-reconcile.md), a row that both sets give, or neither, makes the session undetermined, and nothing is published for it.
In 83 of those random jobs the final version had no error with the identifying sums, against 19 with 6cdd2df. With COUNT it published the same rows, and 2 jobs had another exit status.
