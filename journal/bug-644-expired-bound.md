# Bug 644: a query over a topic with deleted records still emits a partial window

Found by the tester of the fixes of starts.

**How it showed.** An added query counted 3 of 10 records if the log was empty, and 7 of 10 if its first record was late and had its event time as the Kafka timestamp.

**Cause.** The fix of bug 538 passed over a log without rows, and took the first Kafka timestamp as a bound, although a producer can set it.

**Fix.** Only the first 16 rows bound the deleted ones. For an empty log, the watermark of another table that has read it does, and without one the edit is refused.

**Cost.** A sparse topic omits the windows of its first 16 records. A new table over a quiet partition whose records have all expired can need `scan.history.trust-start`.

**Test.** `tests/integration/job_changes/test_expired_bound.py`.
