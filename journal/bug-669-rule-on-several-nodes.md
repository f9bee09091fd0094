# Bug 669: a rule misses the rows of concurrent transactions (open)

**Found by** the second tester of the fixes of sinks. A rule that drops duplicates left 2,966 rows for 1,000 ids on three nodes. Release 0.4.0 ignores the rule.

**Cause.** Each node has its own publisher, and under READ COMMITTED the rule does not see another node's rows.

**Left to try.** An advisory lock on the table in each part, with `LockUnit`'s handling of a paused holder. Timing would still decide which of two different rows stays. No fix was attempted.

**Test.** `test_rule_ignores_all_duplicates` is expected to fail.
