# Bug 325: An overflow that used to fail the job gives other rows than Flink

Found by the tester of the SQL fixes. It is a regression of d09acf90, the fix of bug 107; commits 256570b and 6cdd2df fail the job.

**How it showed.** `x` is a NOT NULL DECIMAL cast that overflows. The rows without an overflow are equal.

| Form | Flink | Lockstep |
|---|---|---|
| `WHERE CASE WHEN x > 2 THEN 'h' ELSE 'l' END = 'l'`, `WHERE (x > 2) IS NOT TRUE` | Drops the row | Keeps it |
| `WHERE x > 2 OR x <= 2`, `WHERE CAST(x AS STRING) LIKE '%'` | Keeps the row | Drops it |
| `SELECT (x > 2) IS NOT FALSE`, `SELECT CASE WHEN x > 2 THEN FALSE ELSE TRUE END` | FALSE | TRUE |
| `ROW(id, CAST(x AS STRING))`, `ARRAY[CAST(x AS INT)]` | `''`, -1 | NULL |

**Promise.** Committed rows equal Flink's (docs/equality.md).

**Cause.** `OverflowGuard::GuardValue` relaxes `REQUIRE_NOT_NULL` for every use but `kLost`. `ClassifyArgument` gives `kCondition` or `kKept` to these,
although Flink simplifies a NOT NULL condition by two-valued logic, and writes placeholders into nested values too.

**Fix.** The relaxation is undone. `MayRewritePredicate` also guards the NOT NULL values without `REQUIRE_NOT_NULL`, such as aggregates, in those predicates, and the
elements of ROW and ARRAY count as stored. Cost: the stops of bug 107 return.

**Test.** `overflow_in_negated_test`, `overflow_in_tautology`, `overflow_in_compared_case` and `overflow_in_array` in `test_undetermined_values.py` failed before. They
replace the two cases that expected Flink's wrong values.
