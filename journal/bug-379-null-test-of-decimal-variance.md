# Bug 379: A test for NULL of a DECIMAL sample deviation gives other rows than Flink

Found by the tester of billing queries. Release 0.2.0 has it too.

**How it showed.** `amount` is a NOT NULL DECIMAL, and an account has one row in a window. `HAVING STDDEV_SAMP(amount) IS NOT NULL` keeps
that account in Flink and drops it in Lockstep. `CASE WHEN deviation IS NULL THEN 0 ELSE deviation END` is NULL in Flink and 0 in Lockstep.
The engines agree for a nullable column, and under COALESCE and IFNULL.

**Promise.** Committed rows equal Flink's (docs/equality.md).

**Cause.** Flink declares the result NOT NULL and removes the test. `ReplaceNullVariances` (aggregate_reduction.cpp) refuses such a use for
other types, but skips DECIMAL first.

**Test.** The case `null_test_of_decimal_sample_variance`.

**Fix.** `MarkNotNullVariance` marks the divisor, and `GuardResultOverflows` replaces the test by Flink's constant after the plan's identity is fixed, so a
job keeps its state. A refusal would have stopped jobs of 0.2.0. Cost: below another stateful operator, a group of one row fails the job.

**Open.** `(deviation > 1) IS NOT TRUE` and `IS DISTINCT FROM` keep the group that Flink drops: `negated_test_of_decimal_sample_variance`. Declaring the value
NOT NULL for every guard was rejected, because ordinary filters with OR would then fail.

`NULLIF(deviation, 0) IS NULL` is TRUE for Flink's FALSE, as in 0.2.0: `null_test_of_nullif_of_sample_variance`.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
