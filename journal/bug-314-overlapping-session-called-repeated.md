# Bug 314: `reconcile` tells consumers to discard a correct session of Flink

Found by the tester of the fixes to the operator's tools. It is a regression of 8d58fcb4; commits 256570b and 6cdd2df do not have it.

**How it showed.** With a gap of 4 s and a rollback at 30, one key has records at 27, 29 and 32. After that session has fired, records at 35 and 31 arrive. Both engines
give the sessions 27 to 36 and 31 to 39, which the Flink oracle confirms. `reconcile --publish` rightly writes the first. Every later command calls it repeated, exits with 1,
and tells consumers to discard Flink's second session, whose records are in no other row. A comparison with 6cdd2df on random late records found it.

**Promise.** The documented rollback counts each record once (VA16), and has no repeated rows (docs/changing-jobs.md).

**Cause.** `FindRepeatedPublications` uses `SharesRecords`, which compares only times. A late record can extend a session back over one that has fired. Flink's row is itself one of `own_sessions` here.

**Fix.** Two different rows that Lockstep itself computes share no record, and nor does a row of Flink that is independent as in [bug 320](bug-320-overlapping-session-loses-record.md).

**Test.** `test_an_overlapping_session_of_both_engines_is_not_repeated` in `tests/integration/cutover/test_handover_verdicts.py`.
It failed before the fix.
