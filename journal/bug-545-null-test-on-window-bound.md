# Bug 545: a test for NULL on a window bound merges sessions

Found by the Flink fuzzer (`--updates`, seed 84002050), and traced by the tester of the open reports.

**How it showed.** With `window_end IS NOT NULL` in WHERE, in HAVING or above a view, rows that another condition rejects extended and bridged sessions. HOP and CUMULATE gave LISTAGG another order.

**Cause.** An aggregate assigns its windows itself only if nothing between it and the table function reads a window column. Flink removes the test first, since the bounds are NOT NULL.

**Fix.** The pass `FoldBoundConditions` runs after the filters have moved, so it also sees a test that was written above an outer join. It evaluates each test for NULL of a value with a NOT NULL type, and the AND, OR and CASE that this
decides, in filters, projections and keys. It changes only the aggregates whose result depends on slicing. Of 34 spellings, Flink kept the window column under DATE_FORMAT and TRY_CAST, whose types are nullable, and Lockstep does too.

Flink also removes a bound from `p OR (p AND window_start > t)` and from a complete range. Instead of imitating those, such an aggregate is refused unless the [prover of bug 481](bug-481-ttl-join-columns.md) shows that
a value depends on a window column.

**Stored queries.** The state of the earlier plan has attached windows, and no SQL gives that plan any more. A job of 0.4.0 has it stored. For earlier releases, `RestoreEarlierPlans` compiles without the pass. Both count as stored queries with a refusal.

**Test.** The cases `session_null_test_on_bound`, `hop_null_test_on_bound` and `bound_null_test_spellings`, `RefusalRules.RemovableConditionOnWindowBound`, and `test_stored_rewrites.py`.
