# Bug 664: one fast clock of two admits a future timestamp (open)

Found by the second tester of the fixes of timing and starts. It is the rest of bug 654.

**How it showed.** One of two nodes was 30 minutes ahead, and a producer 20 minutes. Every key of a deduplication with a TTL of 10 minutes expired, so the sink had 12 rows for 6 ids.

**Cause.** `AppendOrderBuffer::ShouldIgnoreTimestamp` compares with the upper middle clock, and an accepted timestamp advances the table's clock.

**Fix.** None was tried, for lack of time. Two clocks cannot show which one is wrong; the broker's time could decide.

**Test.** `test_one_fast_clock_of_three_expires_no_state[True-20]` in `tests/integration/cluster/test_wrong_node_clock.py`, expected to fail.
