# Bug 402: a lookup in an unreachable CASE branch is refused

Found by the tester of the last fixes. It is a regression of the fix of bug 390; release 0.2.0 gives Flink's rows.

**How it showed.** `CASE WHEN s = 'a' THEN g * MAP['a', 2][s] ELSE g END` under `WHERE s = 'z'` is refused.

**Probable cause.** `MarkReducedLookups` also marks a branch that the filter makes unreachable.

**Open.** No fix was attempted. The fix of bug 390 stays, because that bug gave wrong rows silently.

**Test.** The case `lookup_in_unreachable_branch`.

**Closed as a documented refusal.** It is safe and names a rewrite, which `lookup_in_unreachable_branch_rewritten` runs against Flink. Accepting the query needs more of the optimizer's model.
