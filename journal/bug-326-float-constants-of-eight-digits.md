# Bug 326: Some computed FLOAT constants keep more than 7 digits

Found by the tester of the SQL fixes. It is the rest of bug 270, and commit 6cdd2df has it too.

**How it showed.** Flink has 7 digits and Lockstep 8 for `CAST('1.2345678' AS FLOAT)`, for `1.0 / 3` into a FLOAT column of the sink, for `2147483647` in a union with a
FLOAT, and for `CAST(1 AS FLOAT) / 3` as the argument of MAX or the default of LAG. An equality with the first gives the opposite result.

**Promise.** Committed rows equal Flink's (docs/equality.md).

**Cause.** Presumably `ReduceComputedFloat` misses them. It sees only the arguments of scalar calls and the outputs that are FLOAT already, and skips a
constant that has an `original_literal`.

**Fix.** In part. `ReduceComputedFloat` now covers the cast of a string, the argument of an aggregate and the default of LAG. Cost: a query whose constant changes has
another plan. The implicit casts of a sink or union were not attempted: there the plan no longer shows whether a literal was written or computed.

**Test.** The case `float_constants_in_strings_and_aggregates` failed before. `float_constants_of_eight_digits` in `tests/open_bug_cases` shows the rest.
The open case `float_constant_beside_double` shows 8 digits for the cast of a string beside a DOUBLE in COALESCE, CASE and ARRAY.
