# Bug 328: Identical strings with an unpaired surrogate are unequal above UNNEST

Found by the tester of the SQL fixes. It is a regression of bbdcc7f7, a fix of bug 64; commit 6cdd2df gives Flink's rows.

**How it showed.** `WHERE element = title` drops a row whose two strings have the same unpaired surrogate, if the element comes from UNNEST of a MAP's keys,
of SPLIT, of `ARRAY[]` or of ARRAY_DISTINCT. UNNEST of an array column gives Flink's rows.

**Promise.** Committed rows equal Flink's (docs/equality.md).

**Cause.** `KeepComparedSurrogates` takes both columns for fields of the table. But `AppendMarkedColumns` marks only copied strings, so one operand has the
surrogate and the other `?`. It also rewrites only the top Calc, so bug 64 remains in a filter that moves below UNNEST or a window function.

**Fix.** Several variable operands are marked only if all are unchanged fields of the record. The rewrite also covers IS DISTINCT FROM and the lower Calcs.

**Test.** The cases `surrogate_equality_above_unnest` and `surrogates_compared_beside_unnest` failed before.
