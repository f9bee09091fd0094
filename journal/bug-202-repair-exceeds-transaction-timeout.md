# Bug 202: the repair of a partial Kafka commit can exceed the transaction timeout each time

Found by the tester of the Kafka sink's fixes, in the fix of bug 174. Commit 256570b lost the rows in this case.

**How it showed.** A transaction of 2,000 keyed rows in 128 partitions was committed only in the marker topic. The job was resumed with
50 ms of latency for each request and a `transaction.timeout.ms` of 10 s. The coordinator aborted each repair at that timeout, and the sink
began the same repair again, without publishing a row. With the same latency and a transaction that is aborted everywhere, the job finishes
with every row once.

**Promise.** A transaction that times out loses nothing, and the timeout "does not affect correctness" (`docs/kafka.md`, Sink).

**Cause.** An ordinary transaction sends one batch for all partitions at once, and takes no more segments after a quarter of the timeout.
`RepairPartialCommit` has no deadline and keeps no progress, and all its requests are sequential: a `Fetch` and an `AddPartitionsToTxn` for each
partition, and a `Produce` for each batch. By calculation, a full transaction of 64 MiB in 256 partitions has about 4,096 batches,
so 15 ms for each request would exceed the default timeout of 60 s.

**Fix.** The repair no longer copies batches. It consists of ordinary transactions, with their deadline and their progress
([bug 174](bug-174-partial-kafka-commit.md#after-compaction)). Only the reads of the outcomes are sequential, and they precede the transaction.

**Test.** `test_repair_of_many_partitions_ends_within_the_transaction_timeout` in `tests/integration/kafka_sinks/test_kafka_sink_stalls.py`.
It fails with 897b4eb, as does `test_repair_takes_several_transactions_on_a_slow_link`.
