# Bug 353: A satisfiable condition with a cast is refused as never true

Found by the second tester of the fixes to SQL and edits. It is a regression of 77a924a8, the fix of bug 313. Neither 256570b nor 6cdd2df has it.

**How it showed.** An input of UNION ALL with `(CAST(x AS INT) = id) IS TRUE AND x <> id` is refused, although `x = 1.25` and `id = 1` satisfy it and Flink outputs that row.
`CAST(x AS INT) = 1 AND NOT (x = 1)` was already refused at 6cdd2df.

**Promise.** Committed rows equal those of Flink (docs/equality.md).

**Cause.** `DescribeOperand` ignores every CAST, including one that changes the value. `HasNormalizedContradiction` applies it to more conditions.

**Fix.** `AreEquivalentOperands` ignores only a widening cast. An operand with any other cast equals only the same cast, so no further condition is refused.

**Test.** The case `satisfiable_condition_with_cast` failed before.
