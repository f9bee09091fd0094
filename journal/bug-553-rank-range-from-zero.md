# Bug 553: `row_num BETWEEN 0 AND 1` breaks ties the other way

Found by the tester of SQL.

**How it showed.** With `ORDER BY ts DESC`, the later of two equal times won, and in Flink the earlier. In ascending order, Lockstep also dropped late rows.

**Cause.** Flink deduplicates only for the range from exactly 1 to 1, and runs a Top-N otherwise. Lockstep raised the lower bound to 1 first.

**Fix.** The rank records whether its greatest written lower bound is below 1, unless `<> 0` raises it. Without a window it is then a Top-N. Flink refuses such a bound with a window, so that form stays a deduplication.

**Cost.** In ascending order the result now updates, so a sink that only appends refuses it, as in Flink. `row_num = 1` keeps a stored query's state.

**Test.** The updating cases `rank_range_from_zero` and `rank_range_spellings`, and `test_stored_rewrites.py`.
