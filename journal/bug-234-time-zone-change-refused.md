# Bug 234: The time zone cannot change if the event time is parsed from text

Found by the tester of the edits' fixes. The fix of bug 144 introduced it; 897b4eb replaces the query.

## How it showed

A table has `ts AS TO_TIMESTAMP(time_text)`, and its TUMBLE has a `WHERE`. A change from UTC to Europe/Paris is refused, because the event time
"may have changed". The first remedy, "Change the table first", is impossible: the same setting changes the table and replaces the query.

## Promise

A time zone with other offsets replaces the queries that use it (docs/changing-jobs.md).

## Cause

Every call has the job's zone, and `RemoveUnusedTimeZones` removes it only from calls over numbers. So the event time fingerprint of
`TO_TIMESTAMP` changes although its values do not, and `BoundRetimedRows` refuses each replaced query.

## Fix

`MayUseTimeZone` keeps the zone only for calls that can use it. An event time that does depend on the zone still needs a new table.

## Test

`test_the_time_zone_changes_for_an_event_time_without_a_zone` in `tests/integration/job_changes/test_state_adoption_limits.py`. The control has a TIMESTAMP column.
