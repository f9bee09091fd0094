# Bug 147: A HAVING condition on a key discards the open windows

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

An edit adds `HAVING k <> 'test'` to a TUMBLE count by `k`. The query is reported as replaced, and its open window is
never emitted, for any key. A dry run reports the same for a condition on `window_start`. With `HAVING COUNT(*) > 1` the
query is edited and keeps its state. The change announces the loss and records a gap.

## Promise

A query whose filters above its last stateful operator differ keeps its state, and emits each open window once
(docs/changing-jobs.md).

## Cause

The planner pushes a condition on grouping keys below the aggregate, and `ComputeStateFingerprint` hashes the optimized
plan, where it is a filter below the operator.

## Fix

Admission removes each combination of key conditions from an unmatched query. If one gives a saved state fingerprint, the query takes
those states under its new keys (`state_adoption.cpp`). The saved groups that fail the condition must not be emitted, so such a query also
applies its key conditions to the aggregate's output (`lifts_key_conditions`).

Leaving the condition above the aggregate was rejected: it would change the fingerprints of existing jobs, and unlike Flink evaluate the
arguments of rows that the condition drops. A removed condition still replaces the query, because its open windows lack the dropped rows.

## Test

`test_a_having_clause_keeps_the_open_window` in `tests/integration/job_changes/test_edit_sequences.py`, and
`test_an_added_key_condition_applies_to_the_groups_of_open_windows` in `test_adopted_state.py`. Both fail without the fix.

## Window bounds and shared aggregates

The first fix left two cases. A condition on a window bound turns the sliced aggregate into one over assigned windows, as in Flink, and the two have
different states. And a state that two queries share cannot take two sets of keys.

Converting and copying states was rejected: it needs code for each of the native, session, DISTINCT and reference layouts. Instead, such a query keeps
running its earlier operators, with the new conditions above them (`physical/condition_hoisting.cpp`). The spec records which conditions are hoisted and the
fingerprint of the operators that run, against which later edits are matched. So a hoisted condition can also be changed or removed, and combined with a new
time zone or a repair. Key conditions return below the aggregate with the first edit after which nobody shares it. The same traversal covers a second condition
on a bound, and a condition that the planner has moved through several aggregates.

It costs the work of aggregating the dropped rows. A dropped row can still fail an argument, as it would have before the edit; it can be skipped.

No conversion exists where the condition changes Flink's values, so those edits remain replacements. Assigned HOP, CUMULATE and SESSION windows fold their rows
in order, and the saved partial sums of DOUBLE do not determine that sum. With such a condition, a WHERE above SESSION no longer precedes the forming of sessions, and the
saved sessions lack the rows that it has dropped.

`tests/integration/job_changes/test_hoisted_conditions.py` compares 17 edited queries with a job that always had the conditions, and runs sequences of edits and savepoints.
Ten of its eleven cases fail at 6cdd2df; the other pins the two replacements.
