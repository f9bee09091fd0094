# Bug 389: a filter that compares a column with itself through TRY_CAST or IN drops rows that Flink keeps

Found by the Flink fuzzer (seed 1799445111896).

**How it showed.** `WHERE TRY_CAST(tag AS STRING) = tag` keeps a row whose `tag` is NULL in Flink, and dropped it in Lockstep.

**Cause.** In WHERE, Flink reduces a comparison of a column with itself to a literal. `FoldSelfComparison` did so only for two names. But Flink omits a TRY_CAST to the
column's exact type before that, and expands `x IN (x, 7)` to equalities. A CAST remains long enough to prevent the rule, unless a subquery computes it.
That form was already right except for timestamps, whose cast is a call in Lockstep.

**Fix.** `FindRepeatedColumn` looks through such a TRY_CAST and into IN lists. `FoldTimestampSelfComparisons` covers the timestamp of a subquery.
Its first version also matched a written `COALESCE(ts, ts)`, which is the same call but stays in Flink, so the cast now has a flag.
Omitting that cast in the binder was rejected, because it would change the plan of every query that has one. Cost: a query with such a filter has another plan.

**Test.** `tests/cases/planner_self_comparison_spellings`.
