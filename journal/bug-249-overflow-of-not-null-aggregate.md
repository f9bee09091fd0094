# Bug 249: A DECIMAL overflow of a NOT NULL aggregate differs from Flink without an error

Found by the tester of the SQL's fixes, with the Flink fuzzer (seed 7700125). It is a remainder of bug 58; commits 256570b and 897b4eb have it too.

## How it showed

`CAST(100.0 * COUNT(buyer) / COUNT(*) AS DECIMAL(4, 2))` overflows at 100. Its text is then `''` in Flink and NULL in Lockstep, and `COALESCE(..., 0)` is NULL in
Flink and 0 in Lockstep. So it is with SUM and AVG of NOT NULL values, a CASE of literals and CHAR_LENGTH. With DECIMAL(5, 2) the rows are equal.

## Promise

Committed rows equal Flink's, and such an overflow inside a result that is not DECIMAL fails the job (docs/functions.md).

## Cause

`GuardAgainstOverflow` and `ResolveCoalesce` read `Expression::is_not_null`, which covers only some calls. Flink's nullability is in `Expression::constraints`.
Using that would change the plans of queries whose values never overflow.

## Fix

Flink's generated code passes the NULL on, whatever the types are. It loses it only where it writes a NOT NULL number, string or BOOLEAN to a row, and where its planner removes a COALESCE or
a test for NULL. `GuardResultOverflows` now follows that rule through all operators, for the values that can overflow.

- COALESCE and the tests for NULL record how their argument was declared when they were bound, which a union or grouping sets later hide. A removed IFNULL keeps its constant.
- Above the last stateful operators, COALESCE and IFNULL give Flink's values, and the other forms fail the job at the overflow.
- Below one, all of them fail it. A guard in the expression was rejected: an expression that can fail is not shared between aggregates, so their state would get other names. The guard is instead
  one of `CalcNode::checks`, which a transform evaluates on the shared stream.

Of 451 combinations of 41 uses and 11 positions, none now gives another row than Flink.

Cost: a checked expression below a stateful operator is evaluated twice. In an input of a union with a nullable column, the job fails although Flink keeps the NULL.

Still open: COALESCE or a test for NULL of such a call inside a join condition that reads both sides. The condition is part of the join's state name, and the join operators evaluate no checks.

## Test

The cases `not_null_aggregate_decimal_overflow` and `not_null_overflow_values`, `test_a_decimal_overflow_of_a_not_null_aggregate_fails_the_job`, and the `overflow_*` queries of
`test_undetermined_values.py` fail without the fix. They replace the cases that expected Flink's placeholders. `not_null_overflow_in_join_condition` in `tests/open_bug_cases` shows the rest.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
