# Bug 293: an added key condition fails on a saved group, and its repair discards the open windows

Found by the tester of the leads. Commit 6cdd2df has it. It came with the fix of bug 147; 256570b replaces the query at the first
edit.

**How it showed.** An open window has the keys `'1'` and `'a'`. An edit adds `HAVING CAST(k AS INT) > 0` and keeps the state. When
the window fires, the job fails with only "cannot cast 'a' to INT". Both `TRY_CAST` and the earlier SQL then replace the query,
and two windows of the valid key fall into a gap. Only a further condition, as in `k <> 'a' AND CAST(k AS INT) > 0`, gives all
windows.

**Promise.** An error names the table and the way past its cause, with which the job keeps every open window (IN1, IN2).

**Cause.** The lifted condition is evaluated on saved groups, whose records are consumed and cannot be skipped.
`StateAdopter::MatchQuery` accepts no repair of a query for which `CanJoinRunningJob` holds, and no removal of a condition once a
checkpoint has it.

**Fix.** Added key conditions stay above the aggregate if one of them can fail, as those of a shared aggregate do (bug 147). The state then has all groups, so any
rewrite or removal of the conditions keeps it, like the repair of any other output expression. It costs the aggregation of the dropped rows.

**Test.** `test_a_key_condition_that_fails_on_a_saved_group_can_be_repaired` in `tests/integration/memory/test_operating_limits.py`.
It now also checks the rows after the repair, and fails at 6cdd2df.
