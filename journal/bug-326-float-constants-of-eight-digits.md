# Bug 326: Some computed FLOAT constants keep more than 7 digits

Found by the tester of the SQL fixes. It is the rest of bug 270, and commit 6cdd2df has it too.

**How it showed.** Flink has 7 digits and Lockstep 8 for `CAST('1.2345678' AS FLOAT)`, for `1.0 / 3` into a FLOAT column of the sink, for `2147483647` in a union with a
FLOAT, and for `CAST(1 AS FLOAT) / 3` as the argument of MAX or the default of LAG. An equality with the first gives the opposite result.

**Promise.** Committed rows equal Flink's (docs/equality.md).

**Cause.** Presumably `ReduceComputedFloat` misses them. It sees only the arguments of scalar calls and the outputs that are FLOAT already, and skips a
constant that has an `original_literal`.

**Fix.** In part. `ReduceComputedFloat` now covers the cast of a string, the argument of an aggregate and the default of LAG. Cost: a query whose constant changes has
another plan. The implicit casts of a sink or union were not attempted: there the plan no longer shows whether a literal was written or computed.

Flink reduces the cast of a string literal before any call around it. `ReduceParsedLiteral` now does so when the cast is bound. Of 81 probes, 47 differed
before and 12 do now. One of those is new: in `CAST('1.2345678' AS FLOAT) * 1E0`, Flink keeps 8 digits, presumably because it removes the factor first. The others are computed constants that a sink,
a union or CASE converts to FLOAT, integer literals in a union, and the text of `CAST('-0.0' AS FLOAT)`, which is `0.0` in Flink. Removing that sign in the binder was undone: it changed the plan of a job whose rows are right.

**Test.** The case `float_constants_in_strings_and_aggregates` failed before. `float_constants_of_eight_digits` in `tests/open_bug_cases` shows the rest.
The cases `float_constant_beside_double` and `float_constants_parsed_from_strings` failed before `ReduceParsedLiteral`.

**Closed by a refusal.** The remaining forms are refused in new and edited queries, and their cases are in `tests/refused_cases`. See [refusals-as-findings.md](refusals-as-findings.md).

**Stored queries** are now refused too: see [stored-refused-queries.md](stored-refused-queries.md).
