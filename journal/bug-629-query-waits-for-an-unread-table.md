# Bug 629: a query waits for an unreachable table that it does not read (open)

**Found by** the review of the tests that the fix of bug 500 changed. It is that fix's cost: release 0.4.0 went on after 3 s, and lost rows of the joining query.

**Cause.** Tables that meet in any stateful operator advance together, and an unreachable one is no longer passed. A query that shares a read with that operator waits too.

**Left to try.** A second declaration of the topic avoids the wait, so the planner could give such a query its own read. That doubles the decoding, and stored jobs need a copy of their positions. It was not attempted.

**Test.** `test_unreachable_table_does_not_delay_another_query` is expected to fail.
