# Bug 609: a row with a far-future `timestamp` is checkpointed before the Kafka sink rejects it

**Found by** a tester of release 0.4.0. An added filter no longer got past the row, as it had in 0.3.0.

**Cause.** Only the brokers' time may reject a timestamp, and only a write to the marker topic gave it. A node that staged the row before its first such write, or that was not the sink's writer, checked no timestamps.

**Fix.** If the node's own clock would reject a row and it has no sample, the validator writes a barrier to get one, and then decides. That costs a write only in this case. While the brokers are unreachable,
rows still pass unchecked, so that checkpoints continue.

**Test.** `test_an_added_filter_gets_past_a_row_with_a_far_future_timestamp` in `tests/integration/kafka_sinks/test_rejected_rows.py`.
