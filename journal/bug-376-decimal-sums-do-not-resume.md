# Bug 376: DECIMAL sums with unchanged values do not resume a store of release 0.2.0

Found by the tester of billing queries. The fix of bug 58 introduced it, and that of bug 244 left it.

## How it showed

Release 0.2.0 was stopped inside a daily sum of the hourly `SUM(IF(region = 'EU', price, 0))`. The unchanged SQL is refused as "another job".
With `--allow-changes` the query is replaced, and the open day emits nothing. If the query has an unbounded OVER, that is refused too.

The trigger is a SUM of a wide DECIMAL above another stateful operator or under ROLLUP, whose argument now has another nullability: IF with a
nullable condition, TRUNCATE of NOT NULL columns, `CASE WHEN rate IS NOT NULL THEN rate ELSE 1 END`, or an unbounded OVER sum of a NOT NULL column.
`SUM(TRUNCATE(amount * rate, 2))` above a temporal join is one.

## Promise

A checkpoint of release 0.2.0 resumes unless the changelog has an upgrade step. The steps name only a variance, an AVG or a floating-point SUM.

## Cause

`DependsOnForm` (aggregate_forms.cpp) is true for such a SUM, because its forms differ after an overflow of 38 digits. So `IsArgumentNotNull` uses
the corrected nullability, which adds or removes the SUM0 and COUNT accumulators that only the check for that overflow reads.

## Fix

Two rules return to the accumulators of release 0.2.0.

- `NeedsExactNullability` bounds the digits of a summand through projections and earlier sums. With at most 30, an overflow takes over 10^8 of the largest values, so the sum counts as
  independent of its nullability, like one of 18 digits.
- `ListCandidateForms` keeps the saved forms if they include every form that Flink may choose, as for IF. Cost: such a query again computes the second sum, and fails at an overflow.

Of the tester's 1,899 jobs that release 0.2.0 runs, 15 more resume and none fewer. The 49 that do not were not all classified; many have other causes.

Still open: a summand of over 30 digits that only Flink takes for NOT NULL, such as an unbounded OVER sum. The saved state lacks the sum that detects a wrong value after an overflow,
so the query stays refused. TRY_CAST of that value to its own type keeps the state.

## Test

`test_unchanged_decimal_sum_resumes`. Only its job with CASE passed before the fix.
