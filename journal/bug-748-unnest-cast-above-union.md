# Bug 748: a length cast in the argument of UNNEST above a UNION ALL is omitted

Found by the second tester of the fixes of SQL. It is a remainder of [bug 714](bug-714-casts-that-move-below-union.md), and needs a source value that is longer than its declared length.

**How it showed.** `UNNEST(ARRAY[CAST(v AS VARCHAR(5))])` over a union kept seven characters of a VARCHAR(2), and Flink five.

**Cause.** The argument is bound as a projection below the UNNEST, which moved into the union's inputs like a select list. Flink computes it in its Correlate, above the union.

**Fix.** That projection stays above the union if an input would omit a cast. Other plans stay as they are.

**Cost.** Such a query gets another plan.

**Test.** The case `unnest_cast_above_union`.
