# Bug 275: a time zone change shifts the event time of a query that keeps its state

Found by the tester of upgrades and connectors. Commits 256570b and 6cdd2df have it.

**How it showed.** The event time is `ts TIMESTAMP(3) METADATA FROM 'timestamp'`, or a TIMESTAMP_LTZ that is cast to TIMESTAMP. After a
change from UTC to America/New_York with `--allow-changes`, every later record is five hours behind the saved watermark: all 28 were dropped
as late. With Europe/Paris, one window of 10 records is committed as 7 at 00:00:10 and 3 at 01:00:10. The sink has no gap. The report says
that the state is kept, and names the event time as changed. Europe/London in January gives the right rows.

**Promise.** A time zone with other offsets replaces the queries that use it, and a replaced query emits no partial window
(`docs/changing-jobs.md`, ED9).

**Cause.** `ComputeOutputLineage` replaces the event time by a constant, and a window over a TIMESTAMP has no zone, so the state fingerprint
is unchanged and no offsets are compared. The change counts as an edit of the event time, which keeps the state and the watermarks. By the
code, `event_time_fingerprint` also lacks the zone that the Kafka decoder applies to a metadata column.

**Fix.** Admission refuses a zone with other offsets if a stateful query's event time depends on the zone (`time_zone_change.cpp`). Replacing the query would not help,
because the table's watermarks remain, and after a shift backward any new window could repeat an emitted one. No right result exists for that table and sink. The
refusal also covers a TIMESTAMP metadata column that a query with kept state reads. A zone with the same offsets around the watermarks is accepted.

**Test.** `test_a_time_zone_that_shifts_the_event_time_loses_no_record` in `tests/integration/job_changes/test_state_adoption_limits.py`.
It now demands the refusal, for a cast too, and checks the remedy. It fails at 6cdd2df.
