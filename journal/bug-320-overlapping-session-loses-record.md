# Bug 320: `reconcile` omits a punctual record that a late session of Flink overlaps

Found by the tester of the fixes to the operator's tools. Commits 256570b and 6cdd2df have it.

**How it showed.** The input is that of [bug 314](bug-314-overlapping-session-called-repeated.md), but the job drops the records at 35 and 31, which Flink keeps under its periodic watermark.
Flink commits 31 to 39 with these two. `reconcile --publish` writes 27 to 33 with two records and exits with 0. The record at 32, which was on time for both engines, is in no row.

**Promise.** The documented rollback counts each record once (VA16), and `reconcile` exits with 0 only when nothing is missing (VA18).

**Cause.** `Reconcile` takes every record within the times of a foreign session as committed by it. Flink's session has no record of an earlier one that had fired when the late record extended it.

**Test.** `test_an_overlapping_session_that_only_flink_has_loses_no_record` in `tests/integration/test_handover_verdicts.py`.
