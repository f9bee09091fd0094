# Bug 741 (partly open): an empty partition holds all stateful queries of its table for an idle timeout

**Found by** the third tester of the timing fixes. It is a regression of the fix of [bug 680](bug-680-backlog-holds-the-watermark.md), which stays because that bug lost rows.
With an idle timeout of 10 minutes and a partition without records, a deduplication by arrival had 0 of 50 rows after 25 s.

**Cause.** Steps wait at a quiet partition's clock plus the idle timeout, and this one has no clock.

**Fix.** Its silence counts from the time at which the whole topic was last confirmed to be empty.

**What remains.** If the topic already has records when the job starts, the wait lasts until the partition is idle or gets a record. No row is lost.
The same holds for a partition whose last record is older than the timeout. Idleness starts at the open step, so steps that ended earlier would hold results while the TTL runs.
Only a separate read for the queries that need no watermark would avoid that wait. It was not attempted.

**Tests.** The two `test_an_empty_partition_*` in `test_backlog_idleness.py`, of which the one with a backlog is expected to fail.
