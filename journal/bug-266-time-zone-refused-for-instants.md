# Bug 266: the time zone cannot change if the event time is computed from instants

Found by the tester of the later fixes. It is the rest of [bug 234](bug-234-time-zone-change-refused.md); 256570b and 897b4eb replace the query.

**How it showed.** A table's event time is a `COALESCE` of two TIMESTAMP_LTZ values, such as a field and Kafka's timestamp, or a cast of
TIMESTAMP_LTZ(6) to TIMESTAMP_LTZ(3). A change from UTC to Europe/Paris is refused, because the event time "may have changed". So is one to
Europe/London in January. With `TO_TIMESTAMP_LTZ(COALESCE(ms, received_ms), 3)` both are accepted.

**Promise.** A time zone with other offsets replaces the queries that use it (`docs/changing-jobs.md`).

**Cause.** `MayUseTimeZone` is true for every call with a TIMESTAMP_LTZ argument, also for one that only passes the instant on. So the event time
fingerprint changes although its values do not.

**Test.** `test_the_time_zone_changes_for_an_event_time_that_is_one_of_two_instants` in `tests/integration/job_changes/test_state_adoption_limits.py`.

**Fix.** `MayUseTimeZone` is false for COALESCE, IFNULL, CASE and a cast within one type, which only select or round a value. The test is no longer marked.
