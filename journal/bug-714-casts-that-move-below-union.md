# Bug 714: a filter's cast above a UNION ALL is not omitted in a branch

Found by the Flink fuzzer (seed 1799559306315). It needs a source value that is longer than its declared length.

**How it showed.** `WHERE CAST(s AS CHAR(5)) = LOWER(s)` dropped an overlong row that Flink kept.

**Cause.** Flink omits a cast in each branch whose column is declared to fit, whenever the expression moves below the union. Lockstep did so only for a select list, and not for CHAR.

**Fix.** A grid of 12 casts, 3 unions and 13 positions ran on Flink. It showed the same for the arguments and keys of an aggregate, the select list of a ROW_NUMBER, and a join's keys. These now move below the union too, but only if
a branch omits a cast, so that other plans stay as they are. All 468 queries give Flink's rows. The moves of computed values are now in `projection_pushdown.cpp`.

**Cost.** Such a query gets another plan. A stored plan of 0.4.0 [counts as refused](bug-543-ttl-hint-of-nested-join.md), and an earlier job's query as changed. For a filter, `TRY_CAST` gives the earlier plan, and so keeps the state.

**Test.** The cases `filter_cast_above_union_is_omitted`, `implicit_cast_above_union` and `length_casts_above_union`.
