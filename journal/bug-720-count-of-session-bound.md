# Bug 720: COUNT or IFNULL of an expression of a window bound changes sessions

Found by the tester of the fixes of SQL. It is a remainder of [bug 545](bug-545-null-test-on-window-bound.md).

**How it showed.** `COUNT(HOUR(window_end))` gave 13 sessions for Flink's 14, and `IFNULL(x, HOUR(window_end))` with a NOT NULL `x` 14 for 13.

**Cause.** Flink drops the NOT NULL argument of COUNT, and keeps the fallback of IFNULL. Lockstep did the reverse, so one planner saw a window column and the other none.

**Fix.** `FoldBoundConditions` drops that argument. The IFNULL is refused if its fallback reads a NOT NULL timestamp; its rewrite is the plan that Lockstep had.

**Test.** The case `session_count_of_bound`, and the refused case `session_ifnull_of_bound`.
