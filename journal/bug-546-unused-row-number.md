# Bug 546: an unused ROW_NUMBER is removed where Flink runs it

Found by the tester of SQL.

**How it showed.** A view numbers its rows without a bound, and a query with a WHERE, a window or a join does not read the number. Flink's OVER operator dropped late rows, and Lockstep counted them.

**Cause.** Flink removes the call only when it merges adjacent select lists. Lockstep's pruning removed it everywhere. The reverse happened too: Flink removes the operator for `row_num IS NULL`, and Lockstep ran it.

**Fix.** `FindUnusedOverCalls` accepts a ROW_NUMBER that the adjacent select lists omit, or on which an output [provably depends](bug-481-ttl-join-columns.md). Any other is refused, and so is an aggregate with OVER without such a proof. Lockstep had removed that one below a union, where Flink runs it.

Running the operator was rejected. It would keep every key forever and drop rows for a column that nobody reads, it would orphan the state above it, and it cannot precede UNNEST. The rewrite, a subquery without the column, gives Lockstep's earlier plan in both engines, and keeps the state.

**Test.** The refused cases `unused_row_number_*`, the case `unused_row_number_window_rewritten`, `RefusalRules.UnusedRowNumber` and `test_stored_rewrites.py`.
