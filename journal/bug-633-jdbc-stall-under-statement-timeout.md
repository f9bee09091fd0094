# Bug 633: under a `statement_timeout`, a stall fails a healthy job

The tester of the PostgreSQL fixes stalled a connection for 3 s within a COPY of one row, and held a table's lock under a `lock_timeout` as long as the `statement_timeout`. Both failed the job, a regression of the fix of [577](bug-577-permanent-errors-are-retried.md).

The server's timer includes its waits for the client and for locks, so one timeout does not show that a statement is too slow. A job now fails only when one statement of a table has timed out three times in a row on a node.
Executions that overlap count once, because one stall ends all parts of a unit. The `lock_timeout` is at most half of the `statement_timeout`. Undoing 577 would have brought back the endless restarts.

The cost is that a statement that is too slow fails the job after three times its timeout. Tests: `test_jdbc_statement_timeouts.py`. `test_statement_timeout_fails_a_slow_scan` had demanded a failure without a restart, and now demands it at the third timeout.
