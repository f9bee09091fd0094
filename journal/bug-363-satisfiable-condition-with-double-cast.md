# Bug 363: A satisfiable condition with a cast to DOUBLE is refused

Found by the third tester of the fixes. It is the rest of bug 353. 256570b and 6cdd2df give Flink's rows.

**Symptom.** `(CAST(n AS DOUBLE) = CAST(m AS DOUBLE)) IS TRUE AND n <> m` in a union input is refused as never true, although two BIGINT values above 2^53 satisfy it.

**Promise.** A query gives Flink's rows, and a job continues after an upgrade.

**Cause.** `IsLossyCast` takes each cast to the common type as lossless, including one from BIGINT to DOUBLE.

**Fix.** Two comparisons are not disjoint if only one rounds an exact operand to FLOAT or DOUBLE (`HasAdditionalRounding`). `IsLossyCast` is unchanged, because
`n = x AND n < x` with a DOUBLE `x` rounds `n` in both comparisons.

**Test.** `satisfiable_condition_with_double_cast` in `tests/cases` failed before.
