# Bug 236: A time zone with the same current offset splits a group

Found by the tester of the edits' fixes. The fix of bug 124 introduced it; before that fix, the query was replaced.

## How it showed

A TUMBLE in January groups by the `HOUR` of another timestamp, which is in July. UTC becomes Europe/London, and the query keeps its state. The open
window is committed as two rows with the counts 7 and 3, with no gap. Either zone alone gives one row with 10.

## Promise

Later rows, "also of windows that are open, reflect the change" (the change report). Each window's rows equal the reference engine's.

## Cause

`ListRootsInEarlierZones` compares the offsets only around the event times, but a key, filter or argument can apply the zone to any instant.
The range also omits timestamp outliers: a dry run keeps the state although an outlier's window is open in June.

## Fix

The state is not adopted if an expression below a stateful operator may use the zone, or if a table of the query has had an outlier.

## Test

`test_a_time_zone_change_does_not_split_a_group_by_another_timestamp` in `tests/integration/job_changes/test_state_adoption_limits.py`. The control's timestamp is in December.
