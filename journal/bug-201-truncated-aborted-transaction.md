# Bug 201: a job cannot resume once its output topic has lost the records of an aborted transaction

Found by the tester of the Kafka sink's fixes. It came with the fix of bug 174; commit 256570b did not have it.

**How it showed.** A job was killed just before the commit of a transaction. The only broker was then killed, and one output partition lost
its unflushed records, as in a power loss. None of them was committed. Each of three further runs exited with status 3:
`reading offset 184 of TOPIC-0 failed with Kafka error 1 (OFFSET_OUT_OF_RANGE)`. Commit 256570b published the checkpoint again, and had
every row once. So did the faulty code if the broker restarts with its whole log. An unclean leader election should leave the same
state, but was not tried.

**Promise.** A `read_committed` consumer sees each row exactly once through kills and broker outages (`docs/kafka.md`, Sink). The rows
are still in the store.

**Cause.** After any abort that follows a progress marker, `TransactionReader::ReadDecision` fetched the last offset of each of the marker's
ranges. It allowed for an offset before the start of the log, but not for one after its end. An offset that equalled the end was
retried without limit, as "was acknowledged". The takeover precedes every write of the shard, so only another writer could make the log
long enough again.

**Fix.** A range whose last offset is at or after the log end offset has no decision and is not fetched. If no part of the transaction is
committed, the checkpoint is published again. Otherwise Kafka has lost rows that the repair cannot copy, and the job fails with an error that
says so. The high watermark alone does not decide, because that of a new leader can lag behind acknowledged records.

**Cost.** A takeover that finds an abort sends one more `ListOffsets` to each leader, and one for each range beyond the high watermark.

**Tests.** `test_aborted_transaction_whose_records_are_truncated_is_published_again` and
`test_log_ends_at_the_last_offset_of_a_transaction` in `tests/integration/kafka_sinks/test_kafka_sink_stalls.py`.
