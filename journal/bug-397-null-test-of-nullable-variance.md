# Bug 397: a test for NULL of a nullable sample variance is removed

Found by the tester of the fixes to CSV numbering and DECIMAL tests, by comparison with Flink. It is a regression of b433e9bc; 256570b and 652afa5 give Flink's rows.

**How it showed.** With `s` as the sample deviation of a NOT NULL DECIMAL on the padded side, `LEFT JOIN ... WHERE s IS NULL` commits no row, and
`CASE WHEN s IS NULL THEN 0 ELSE s END` gives NULL. `MAX(s) FILTER (...) IS NULL` is always FALSE. This breaks promise EQ1. A nullable argument gives Flink's rows.

**Cause.** `DeriveColumnFacts` and `DeriveAggregateFacts` clear `is_declared_not_null` but keep `is_not_null_variance`, which alone decides `RemoveNullTest`.
A union also keeps that flag of its first input, but four queries with a union gave Flink's rows.

**Fix.** Padding, FILTER and a nullable input of a union now clear both flags. It costs nothing.

**Test.** The case `null_test_of_nullable_sample_variance`.
