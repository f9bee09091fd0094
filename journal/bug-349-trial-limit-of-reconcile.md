# Bug 349: Many dropped records change the verdict of `reconcile`

Found by the second tester of the fixes to the tools and the Kafka connector. The repeated record is a regression of the fix of bug 320. 6cdd2df loses the session too, and 256570b was not run.

**Symptom.** At a rollback, a session of Flink overlaps one of the job, and 100 later records within its bounds are late in both engines. `reconcile --publish` then repeats a
record of Flink's row, or publishes nothing for a missing session, and exits with 0. The sums identify the records. With 60 late records both results are right.
Flink's rows are derived from its rules, and not recorded.

**Promise.** The published row has the records that are in no row of either engine, and the exit status is 0 once nothing is missing or repeated (`docs/changing-jobs.md`).

**Cause.** `MatchFlinkRow` tries at most `kMaxTrialCount` = 64 prefixes of the records, and reports an exhausted search as a mismatch of the values.

**Test.** `tests/integration/test_reconcile_late_records.py`.
