# Bug 669: a rule misses the rows of concurrent transactions

**Found by** the second tester of the fixes of sinks. A rule that drops duplicates left 2,966 rows for 1,000 ids on three nodes. Release 0.4.0 ignores the rule.

**Cause.** Each node has its own publisher, and under READ COMMITTED the rule does not see another node's rows.

**Fix.** Bugs 536, 631, 669 and 673 each corrected one guess about what the server runs for a row. `InsertHooks` now describes that once, and the way of writing follows from it. The invariant is
that a table which runs any user code for a row is written by one transaction of the job at a time: `BeginPart` takes an advisory lock on the destination.

A paused node would keep that lock. `LockUnit` ends such a session only when its successor reaches the same part, which a successor that first waits for the lock with another shard never does. So each session
also holds a shared lock that names its attempt, and a waiter that has confirmed its own attempt ends the sessions of the others. A server-side idle timeout was rejected, since it does not apply during COPY.

**Cost.** Such a table gets the throughput of one session, also with a PRIMARY KEY. A waiting node polls every 10 ms. Timing still decides which of two nodes' different rows comes first, as with Flink's parallel sinks.

**Test.** `tests/integration/postgresql/test_jdbc_rule_on_several_nodes.py`.
