# Bug 717: compared aliases lose their NULL rows over a filter that is always true

Found by the tester of the fixes of SQL. It came from the fix of [bug 552](bug-552-aliases-equal-when-null.md).

**How it showed.** `WHERE p = q` over a filter such as `1 = 1 OR k > 0` gave 35 rows for Flink's 50. Over UNNEST it gave 100 for 70.

**Cause.** The fix listed two spellings of a filter that Flink removes, and lacked the move below UNNEST.

**Fix.** The list is gone. A filter counts only if the [prover](bug-481-ttl-join-columns.md) shows that it depends on a column. A condition on the table's columns moves below UNNEST.

**Test.** The cases `aliases_over_*`.
