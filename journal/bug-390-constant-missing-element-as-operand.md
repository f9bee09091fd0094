# Bug 390: an operand that always misses a NOT NULL element is NULL, where Flink has -1

Found by the Flink fuzzer (seed 1799445111934).

**How it showed.** Above a subquery with `WHERE tag = 'key-0'`, Flink turns `id >= MAP['a', 1][tag]` into `id >= -1`. Lockstep selected no row.
`id + MAP['a', 1]['z']` differed in the same way.

**Cause.** Flink reduces each maximal constant to a literal, and a missing NOT NULL element to its placeholder. The refusal of bug 306 covered only a whole column.

**Fix.** `RefuseReducedLookups` refuses such a lookup as an argument of a call that is not constant, with the usual rewrite. `MarkReducedLookups` finds those whose key a filter
fixes. It also runs before two filters merge, because Flink does not reduce a conjunct by another of the same filter. The refusal follows column pruning, so an unused column causes none.

Cost: that refusal. For a literal key it is wider than Flink's defect: the binder folds the call, so it must refuse also in an unused column, or where Flink's implicit cast keeps the NULL.

**Test.** `TypeRefusals.LookupThatAlwaysMissesIsRefusedInsideACallThatIsNotConstant`.
