# Bug 211: on Kafka 4.0.0, a kill just before a commit stops the sink for good

Found by the tester of the promises. It came with the fix of bug 174: commit 897b4eb has it, and commit 256570b lacks that code.

**How it showed.** A job that wrote to a Kafka 4.0.0 broker was killed after it had written a progress marker and before its commit request
arrived. The resumed job logged "does not show the end of the transaction at offset 184 yet" at every retry and published nothing. Without
the kill, or with Kafka 4.1.1, the job finished with all rows.

**Promise.** The sink publishes each row exactly once through kills, with Kafka 2.8 to 4.x (`docs/kafka.md`), and commits resume after a
node's failure without an operator (`docs/promises.md`).

**Cause.** `TransactionReader::ReadDecision` in `transaction_repair.cpp` accepts a control batch only up to the producer's epoch plus one.
With transaction version 2, which a new cluster has by default, Kafka 4.0.0 increments the epoch twice when it aborts a fenced transaction
(KAFKA-19367, pull request 19910 of apache/kafka). The scan stops at that abort without a decision, and each retry reads the same batches.

**Fix.** The repair from the checkpoint (`bug-174-partial-kafka-commit.md`) removed it: a control batch of any later epoch now decides the
records that precede it.

**Test.** `test_sink_resumes_after_an_abort_that_skips_an_epoch` in `tests/integration/kafka_sinks/test_kafka_releases.py`, which installs Kafka 4.0.0.
It fails with 897b4eb.
