# Bug 751: lagging timestamps stopped the TTL clock of a job that had seen its topic empty

**Found by** the fourth tester of the fixes of timing. It was a regression of the fix of [bug 653](bug-653-old-first-timestamp.md), and is in no release.

**How it showed.** The `CreateTime` timestamps were 10 minutes old and advanced in real time. A deduplication with a TTL of 3 s committed 1 of 4 rows, and 0.4.0 all four.

**Cause.** Each record was raised to the time at which the topic had been empty, so the clock stood still until the timestamps reached that time.

**Fix.** The raise is removed. This was its second bug, and a topic that mirrors another or has event times as timestamps is more common than one old first record before current ones.

**Cost.** Bug 653 is open again.

**Test.** `test_state_expires_although_timestamps_lag_behind_the_empty_time`.
