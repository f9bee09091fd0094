# Bug 370: Without AlterConfigs, a clock that is ahead fails a job with a Kafka sink

Found by the lead, in a review of `docs/kafka.md`. It is the rest of bug 136.

**Symptom.** The marker topic exists with `CreateTime`, the job may not alter it, and a node's clock is two hours ahead. The job fails with `INVALID_TIMESTAMP` at its first marker.
With `LogAppendTime` on that topic and the same permissions, the row arrives.

**Promise.** A node's wrong clock has no effect until S3 rejects its requests (`docs/operations.md`).

**Cause.** Only the response to a write into a topic with `LogAppendTime` gives `BrokerClock` the brokers' time.

**Fix.** When the marker topic rejects a timestamp, `MarkerLog` searches for the latest one that it accepts, with writes of the key `barrier`, and subtracts
the topic's `message.timestamp.after.max.ms`. By the code, an hour beyond the limit takes 26 writes for a precision of 500 ms. Each takeover tries the node's own time
again, so a corrected clock ends the estimate. If no timestamp is accepted, the error names the clock.

**Considered, and not built.**

- The nodes' median time. It does not help one node, and of two it can be the wrong one. The leader also claims the sink, and a node publishes restored
  output, before the first epoch has brought a median.
- Writing no timestamp. The rows need one, for their consumers.
- Parsing the accepted range from the broker's error text, which is no part of the protocol.

The search was first rejected for its dozens of writes. They happen once for each sink on the one node whose alternative is a failed job.

**The redesign.** The search saw nothing if the marker topic accepted the node's time. A clock that was behind then failed the job on a stricter output topic, or gave rows timestamps that retention deletes early.
But a broker stamps each control batch itself, whatever the topic's timestamp type. So `MeasureBrokerTime` aborts an empty transaction on the marker topic and reads that timestamp. It replaces the search, needs no
limit and no DescribeConfigs, and runs whenever a write has returned no append time and the last sample is 10 minutes old.

**Cost.** Only without `LogAppendTime`: about seven requests and one transactional id, `PREFIX-clock-RANDOM`, for each sink and node in that interval.

**Tests.** `test_node_whose_clock_is_behind_does_not_fail_a_kafka_sink_without_alter_configs`, and the case `CreateTime` of `test_node_with_a_wrong_clock_does_not_fail_a_kafka_sink_without_alter_configs` in `tests/integration/cluster/test_wrong_node_clock.py`.
