# Bug 747: a GROUP BY of a CASE or COALESCE that can return the PRIMARY KEY is refused

Found by the second tester of the fixes of SQL. The refusal came from the fix of [bug 721](bug-721-removed-group-by-spellings.md), and was in no release.

**How it showed.** A SUM by `COALESCE(parent_id, id)` or `id + 1` was refused, although Flink keeps the aggregation. One by `-(-id)` or by a cast to BIGINT and back ran, although Flink removes it.

**Cause.** `InsertPlainColumn` took every operand of a CASE, a COALESCE or any arithmetic with 0 or 1 for the key, and did not look through casts and negations.

**Fix.** Arithmetic counts only with the neutral number of its operator, and two negations or a widening cast and its inverse count too. A CASE or COALESCE counts unless `DependenceProver` shows that only some rows take
a branch with the key. Of 17 further keys that ran on Flink, the 8 whose aggregation it removes are refused, and the other 9 give its rows.

**Test.** The updating cases `group_by_key_bucket*` and `group_by_key_plus_one`, and the refused cases `group_by_key_*`.
