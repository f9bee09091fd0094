# Bug 396: `reconcile` assumes that equal bounds mean equal records

Found by the fixer of bug 394, with more seeds of the tester's random check and with equal event times. Open. Flink's rows came from a model.

**How it showed.** With a gap of 4 s, the job fires the session of second 25, and then forms [24, 31) from 27 and 24. Flink's watermark lags, and its
row [24, 31) has all three records. After a rollback at 30, `reconcile` exits with 0, although second 25 is in two rows.
Conversely, Flink fires a record in a row that its filter removes, and a late record extends its next session back over it. That record is then in no row.

**Probable cause.** `ReadCommittedSessions` treats a row with the bounds of an own session as that session, whatever its values.
`IsRecordCommitted` likewise treats every record of a session within a row's bounds as committed.

**Not attempted.** Values can also differ because of the arrival order or of records that only one engine drops, so a difference alone identifies no record.

**Test.** The marked test in `tests/integration/cutover/test_session_remainders.py` shows the repetition.
