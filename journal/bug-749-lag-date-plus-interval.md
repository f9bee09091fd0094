# Bug 749: DATE arithmetic over LAG with a default gives 1969-12-31, and Flink NULL

Found by the second tester of the fixes of SQL. Like [bug 746](bug-746-lag-under-non-strict-call.md), it came from the fix of bug 107, and was in no release.

**How it showed.** After a NULL value, `LAG(day, 1, DATE '2020-01-01') OVER w + INTERVAL '1' DAY` was the placeholder.

**Cause.** `IsStrict` accepted `+` and `-` of any type. Lockstep declares the sum NOT NULL, and Flink's rows fit a nullable one.

**Fix.** Only arithmetic with a numeric result gets Flink's value. Any other fails the job at that value with a rewrite, as in 0.4.0, and remains part of the open bug 107.

**Test.** The failing case `lag_date_plus_interval`.
