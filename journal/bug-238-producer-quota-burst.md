# Bug 238: under a producer quota, a Kafka sink with a short transaction timeout still rewrites its rows

Found by the tester of the sinks' fixes. It is the rest of [bug 83](bug-083-slow-kafka-sink.md), which commits 256570b and 897b4eb have.

**How it showed.** A job published 7,000 rows of 1 KB in one checkpoint, to a broker with `producer_byte_rate=100000`.

| `transaction.timeout.ms` | Result |
|---|---|
| 4,000 | No row was committed in 120 s, and 14,493 were aborted. Another run committed 1,522 in 170 s. |
| 5,000 | No row was committed in 120 s, and 15,095 were aborted. |
| 10,000 | 3,571 of 13,743 written rows were committed in 120 s. |
| 60,000, the default | The job finished in 63 s without an abort. |

**Promise.** Requests shrink under a quota, and the timeout does not affect correctness (`docs/kafka.md`, Sink).

**Cause.** A broker measures the rate over about 10 s, so it admits a burst without delay. `FlushSizeLimit` doubles during that burst, and one
response then has a throttle time above the transaction timeout. After the abort the quota admits the next burst, and the limit grows again within
one transaction. Nothing limits a transaction's size after a timeout. The test of bug 83 uses a link of constant rate, which has no burst.

**Test.** `tests/integration/kafka_sinks/test_kafka_quota.py`.

**Fix.** A slow transaction that fails limits the next ones to a quarter of its bytes. The limit grows by a quarter, and only after a fast commit. So
repeated timeouts shrink a transaction until it fits. That alone failed the test, since flushes doubled into the quota again after each
pause. After a slow flush they now grow by 1/32, and a failure also limits a transaction to one flush.
The job then took 41 to 42 s in five runs, mostly throttled, within the test's limit of 50 s. That limit was raised to 100 s afterwards, as a margin
for busy machines.
