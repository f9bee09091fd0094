# Bug 746: a cast of a BOOLEAN or a reduced comparison over LAG with a default is wrong

Found by the second tester of the fixes of SQL. It came from the fix of [bug 107](bug-107-run-time-stops.md), and was in no release.

**How it showed.** After a NULL value, `CAST(n > LAG(n, 1, 0) OVER w AS INT)` was NULL where Flink has 0, and `LAG(flag, 1, TRUE) OVER w >= FALSE` was FALSE where Flink has TRUE.

**Cause.** `IsStrict` accepted every cast, and every comparison whose operands print differently. Flink's rows fit a CASE in place of that cast, and comparisons that it reduces for NOT NULL operands.

**Fix.** The fix of bug 107 is undone for a cast of a BOOLEAN to an exact number, for a comparison of BOOLEANs, and for one whose operands can both be such a NULL and share a column.

**Cost.** These forms fail the job at that value with a rewrite, as in 0.4.0, and so remain part of the open bug 107.

**Test.** The failing cases `lag_comparison_cast_to_integer*` and `lag_reduced_comparison*`, and the case `lag_comparison_cast_to_integer_rewritten`.
