# Bug 334: one of two session queries over UNION ALL cannot gain a key condition

Found by the tester of the fixes to edits and upgrades. It is the rest of bug 147. Commit 6cdd2df has it.

**How it showed.** Two queries aggregate the same sessions of a UNION ALL view. An edit that adds `HAVING k <> 'x'` to one is refused: they "have one state in the
checkpoint, but cannot be one operator". The suggested removal discards the open sessions. Over a table, the edit keeps the state.

**Promise.** An added condition on the grouping keys keeps the state (`docs/changing-jobs.md`, ED8).

**Cause.** The adopted state name demands one operator, but the aggregates no longer have one input, probably because the planner moves the condition below the union.
`StateAdopter::AssignNames` compares only the keys of states, so it finds no conflict and does not hoist the condition. `CheckStateIdsAreUnique` then refuses the plan.

**Fix.** The adopter also plans the job with the assigned names. If that is refused, it hoists the added key conditions, as for any shared aggregate (bug 147).
It costs the aggregation of the dropped rows.

**Test.** `test_one_of_two_session_queries_can_gain_a_key_condition` in `tests/integration/job_changes/test_edit_side_effects.py`.
Its case with the union failed before the fix. It now also checks the rows.
