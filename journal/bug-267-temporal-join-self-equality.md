# Bug 267: A temporal join that compares its key with itself drops the rows of a NULL key

Found by the Flink fuzzer (seed 1799427604072). Commit 897b4eb has it too.

## How it showed

With `ON o.tag = v.tag AND v.tag = v.tag`, Flink joins a row whose key is NULL, and Lockstep does not. Without the second condition both engines join it.

## Cause

Flink first holds the condition as a filter of the right side, and simplifies it as one. `BinaryComparisonExprReducer` turns `x = x` into TRUE for any right column, key or
not. Calcite's `simplifyAnd2ForUnknownAsFalse` drops `x IS NOT NULL` beside an equality of `x`, although the temporal join then matches NULL keys. So `o.tag IS NOT NULL`,
`v.tag LIKE '%'` and `v.n = v.n` differed too: 36 of 85 joins that were run on Flink.

## Fix

The binder folds the self-comparisons of nullable right columns, and `RemoveNullTestsOfKeys` drops the tests of a key that is nullable on both sides. None of the 85 differs now.
Folding `x < x` too changed a recorded plan without changing a row, so a condition that is never true keeps its form.

Cost: such a join has another plan. A test in WHERE still rejects NULL keys in both engines.

## Test

The cases `temporal_join_with_self_equality` and `temporal_join_null_tests` fail without the fix.
