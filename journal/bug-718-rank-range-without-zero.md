# Bug 718: a rank range from 0 that another condition narrows to 1 is a Top-N

Found by the tester of the fixes of SQL. It came from the fix of [bug 553](bug-553-rank-range-from-zero.md).

**How it showed.** With `r BETWEEN 0 AND 1 AND r IN (1, 2)`, the earlier of equal times won, and in Flink the later. With `r > 0.5`, Flink gave no rows.

**Cause.** Flink merges all comparisons of the number with literals into one range, and the fix knew only `<> 0`. Flink reads a DECIMAL bound without its point.

**Fix.** Each such condition is evaluated for the number 0. A bound that is no integer is refused.

**Test.** The updating cases `rank_range_without_zero_*`, and the refused case `rank_range_decimal_bound`.
