# Bug 265: after one timeout, a Kafka sink's transactions stay at 16 KiB

Found by the tester of the later fixes. Commit 8554610e, the fix of [bug 238](bug-238-producer-quota-burst.md), introduced it; 256570b and 897b4eb pass the test.

**How it showed.** A job published 40 MB with `transaction.timeout.ms` = 4,000, through a proxy that delayed each request by 100 ms.

| Run | Result |
|---|---|
| No fault | It finished in 16 s. |
| One request is delayed by 6 s | Every later transaction had 21 KB, and 1.4 MB were sent in 60 s. |
| The same with commit 897b4eb | It finished in 22 s. |

**Promise.** A fault only delays a job, and a share takes several transactions if it exceeds 64 MiB or a quarter of the transaction timeout
(`docs/kafka.md`, Sink). Here the sink keeps about 1% of its throughput after the fault has ended.

**Cause.** `FlushSizeLimit::RecordTransaction` raises the limit only after a transaction that took less than an eighth of the timeout. That duration
includes the round trips of the markers and the commit. If those alone take longer, no size is small enough, and the limit never rises.
With the default timeouts they would have to take 7.5 s.

**Test.** `tests/integration/kafka_sinks/test_kafka_transaction_size.py`.
It fails with commit 6cdd2df.

**Fix.** The shortest commit since the last timeout estimates the round trips, up to half of the transaction timeout. The limit rises after a
transaction that exceeded this estimate by less than an eighth of the timeout.

**Cost.** The first commit after a timeout is its own estimate, so it raises the limit by a quarter even if it was throttled.
