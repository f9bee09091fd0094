# Bug 396: `reconcile` assumes that equal bounds mean equal records

Found by the fixer of bug 394, with more seeds of the tester's random check and with equal event times. Flink's rows came from a model.

**How it showed.** With a gap of 4 s, the job fires the session of second 25, and then forms [24, 31) from 27 and 24. Flink's watermark lags, and its
row [24, 31) has all three records. After a rollback at 30, `reconcile` exits with 0, although second 25 is in two rows.
Conversely, Flink fires a record in a row that its filter removes, and a late record extends its next session back over it. That record is then in no row.

**Cause.** `ReadCommittedSessions` treats a row with the bounds of an own session as that session, whatever its values.
`IsRecordCommitted` likewise treats every record of a session within a row's bounds as committed.

**Invariant.** A committed row counts as having certain records only if the query computes that row from them.

**Fix.** `shadow/row_attribution.h` replaces the rules that compared a row with one session at a time. It tries each set of the job's sessions within the row's bounds, with
the first or last few late records. Unless exactly one set gives the row, the sessions that it overlaps are undetermined, and nothing is published for them.
Floating-point sums may differ by their rounding. Calling every key with a late record undetermined was not built: those keys are the reason for the command.

**Bug 420.** A second command under the same model showed that the rows of `reconcile` itself had the same fault. It told consumers to discard a published remainder that overlapped a
session of the job, and published again a remainder that had the bounds of a row of Flink. The first attempt attributed only Flink's rows, and left 3 of 320,000 keys
wrong that way. Facts about a row were stored by its bounds, in six lists. Each row now carries its writer and its attribution, and published rows are attributed too.

| Model of Flink, 4,000 keys for each seed and boundary | Keys | With a lost or repeated record | Undetermined |
|---|---|---|---|
| Release 0.3.0, seeds 1 to 6 | 48,000 | 121 | 1 |
| The fix, seeds 1 to 40 | 320,000 | 0 | 1,446 |

The model is far more disordered than real input: a third of its records are delayed by up to 10 s, with a gap of 4 s.

**A wrong guess.** The first checker required every record that Lockstep keeps, and reported 656 of 8,000 keys. Those were records that Flink drops in sessions that reach no boundary.

**Limit.** Two sets of records with equal bounds and values cannot be told apart by anyone, consumers included.

**Tests.** `test_reconcile_schedules.py` and `test_session_remainders.py` in `tests/integration/cutover`. Flink's rows come from a model.
