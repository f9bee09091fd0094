# Bug 399: a redundant test for NULL of a sample variance fails the job

Found by the tester of the fixes to CSV numbering and DECIMAL tests, by comparison with Flink. It is a regression of b433e9bc; 256570b and 652afa5 give Flink's rows.

**How it showed.** With `s` as the sample deviation of a NOT NULL DECIMAL, `WHERE s IS NOT NULL AND s > 1` below a second window fails with "cannot decide" on
a group of one row, which both candidates drop. So a correct job of 0.2.0 no longer gives Flink's rows (EQ1). `WHERE s > 1` alone does.

**Cause.** `RemoveNullTest` checks the agreement of the test itself, not that of the whole condition.

**Test.** The case `redundant_null_test_of_sample_variance`.

**Open.** No fix was attempted. The fix of bug 379 stays, because that bug gave wrong rows silently, and this failure names its rewrite.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
