# Bug 353: A satisfiable condition with a cast is refused as never true

Found by the second tester of the fixes to SQL and edits. It is a regression of 77a924a8, the fix of bug 313. Neither 256570b nor 6cdd2df has it.

**How it showed.** An input of UNION ALL with `(CAST(x AS INT) = id) IS TRUE AND x <> id` is refused, although `x = 1.25` and `id = 1` satisfy it and Flink outputs that row.
`CAST(x AS INT) = 1 AND NOT (x = 1)` was already refused at 6cdd2df.

**Promise.** Committed rows equal those of Flink (docs/equality.md).

**Cause.** `DescribeOperand` ignores every CAST, including one that changes the value. `HasNormalizedContradiction` applies it to more conditions.

**Test.** `satisfiable_condition_with_cast` in `tests/open_bug_cases`.
