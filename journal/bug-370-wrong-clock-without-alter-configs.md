# Bug 370: Without AlterConfigs, a clock that is ahead fails a job with a Kafka sink

Found by the lead, in a review of `docs/kafka.md`. It is the rest of bug 136, and is open.

**Symptom.** The marker topic exists with `CreateTime`, the job may not alter it, and a node's clock is two hours ahead. The job fails with `INVALID_TIMESTAMP` at its first marker.
With `LogAppendTime` on that topic and the same permissions, the row arrives.

**Promise.** A node's wrong clock has no effect until S3 rejects its requests (`docs/operations.md`).

**Cause.** Only the response to a write into a topic with `LogAppendTime` gives `BrokerClock` the brokers' time.

**Considered, and not built.**

- Writing no timestamp. The rows need one, for their consumers.
- Parsing the accepted range from the broker's error text, which is no part of the protocol.
- Bisecting for the latest accepted timestamp. That takes dozens of writes, and finds nothing if only the output topic has a limit.

**Test.** The case `CreateTime` of `test_node_with_a_wrong_clock_does_not_fail_a_kafka_sink_without_alter_configs` in `tests/integration/cluster/test_wrong_node_clock.py` is expected to fail.
