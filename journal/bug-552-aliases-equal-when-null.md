# Bug 552: two aliases of one column are equal when NULL

Found by the Flink fuzzer (`--updates`, seed 84001687), and traced by the tester of the open reports.

**How it showed.** `WHERE p = q` over `SELECT n AS p, n AS q` of a union kept the rows with NULL. Probes showed the same over a filter, a join, a deduplication and the keys of an aggregate.

**Cause.** Flink replaces `n = n` by TRUE only if no rule moves the filter further. The rules that do move it simplify it to `n IS NOT NULL`. Lockstep always chose TRUE.

**Fix.** `MovesIntoOperator` decides by the operator below the projections. Two first attempts changed recorded plans needlessly: grouping sets are a union only in Lockstep, and `p < q` is as good as FALSE under AND and OR.
Further probes showed that a key of only some grouping sets and a conjunct over both sides of a join are not moved, and that a filter between the comparison and the aliases counts as one below them.

**Limits.** A stored plan of 0.4.0 with the earlier filter [counts as refused](bug-543-ttl-hint-of-nested-join.md), and an earlier job's query as changed. Without the comparison, both find their state. The model decides for all comparisons of a condition together.

**Test.** The cases `union_self_comparison_null` and `alias_self_comparisons`.
