# Bug 349: Many dropped records change the verdict of `reconcile`

Found by the second tester of the fixes to the tools and the Kafka connector. The repeated record is a regression of the fix of bug 320. 6cdd2df loses the session too, and 256570b was not run.

**Symptom.** At a rollback, a session of Flink overlaps one of the job, and 100 later records within its bounds are late in both engines. `reconcile --publish` then repeats a
record of Flink's row, or publishes nothing for a missing session, and exits with 0. The sums identify the records. With 60 late records both results are right.
Flink's rows are derived from its rules, and not recorded.

**Promise.** The published row has the records that are in no row of either engine, and the exit status is 0 once nothing is missing or repeated (`docs/changing-jobs.md`).

**Cause.** `MatchFlinkRow` tries at most `kMaxTrialCount` = 64 prefixes of the records, and reports an exhausted search as a mismatch of the values.

**Fix.** `MatchFlinkRow` tries every prefix, by firing a copy of the operators' state after each record. `ClassifyOverlap` decides only if the row follows either from records with one of the own session
or from records without. If it follows from both or neither, the session is undetermined: the command prints both rows, publishes nothing for that session, exits with 1, and does not record the cutover as reconciled.

**Failed attempt.** The first version assumed that Flink keeps every late record within the row's bounds, and left 4 sessions undetermined in 50 of the random jobs of [bug 320](bug-320-overlapping-session-loses-record.md), with identifying sums.
The final one also tries the records without those that the job drops. In 46 jobs it published 2,787 rows, repeated no record, and left 3 sessions undetermined; with COUNT, 9.

**Cost.** The earlier default was right for those 3 sessions, which now need the operator. Subsets in which Flink keeps only some late records are not searched.
Each late record costs a copy of the session's state, which is quadratic for a state that grows with the records, as that of COUNT(DISTINCT) does.
If the row's bounds require records of the own session, its values are not compared, and all records within the bounds count as Flink's, as before.

**Test.** `tests/integration/cutover/test_reconcile_late_records.py`. Five cases failed before the fix; the sixth covers the gap of the failed attempt.
