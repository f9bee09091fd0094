# A planner pass dropped the filter of a window boundary (bug 434)

## Problem

With `lockstep.window-end.after` or `until`, a query that selects from a TUMBLE, HOP or CUMULATE of a JSON table without aggregating emitted every window.
A cutover would have repeated Flink's rows. The reference engine shares the plan, so it gave the same rows. No release has the bug.

A differential test of the lookback found it: of 1,691 random queries that ran both from offset 0 and from the latest accepted start, 109 differed, all of that form.
The other 1,582, with interval joins, OVER, nested windows and both clock changes, were equal. The first guess, a wrong lookback, was ruled out by rows that lay 12 hours before the boundary.

## Cause and fix

`MergeColumnOrder` removes the Calc with which `MarkWindowInput` reorders columns, and took any Calc below a Calc for that one. `CheckComparedSurrogates` calls it
after `RestrictWindowEnds`, which adds its filter as such a Calc.

The function now merges only if the input was a window function before the marking, and asserts that the merged Calc has no filter or check.
Swapping the two passes would have fixed this query, and left the assumption for the next pass to break.

`cutover/test_window_end_bounds.py` checks for 12 queries that the two settings partition the rows. Six fail without the fix.
