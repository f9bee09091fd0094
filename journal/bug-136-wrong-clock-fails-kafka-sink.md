# Bug 136: one node whose clock is over an hour ahead fails a job with a Kafka sink

Found by the tester of the core.

## How it showed

A cluster on a directory store has one follower whose wall clock is two hours ahead. A job with a Kafka sink fails with
"writing 77 bytes to _lockstep.TOPIC-0 failed with Kafka error 32 (INVALID_TIMESTAMP)". The broker has Kafka 4.1's default
`message.timestamp.after.max.ms` of one hour. The error names no node and no clock, and the node stays a member. This
showed in every run. With a correct clock all rows arrive.

## The promise

A node's wrong clock has no effect until S3 rejects its requests, and the node is then excluded (CL10). No operator is
needed after the failure of a node (CK11).

## The cause

`MarkerLog::MakeBatch` (`src/connectors/kafka/sink/marker_log.cpp`) and `TransactionWriter::AppendStaged` stamp markers
and rows with the local wall clock, and the broker's refusal is a permanent error of the job. Only S3's
`RequestTimeTooSkewed` excludes a node with a wrong clock, so with a directory store nothing does.

A clock that is far behind was worse: the brokers accept its timestamps, and retention then counts from them.

## The fix

The marker topic uses `LogAppendTime`, so the response to each barrier and intent has the broker's time. `BrokerClock` advances
it with the monotonic clock, and clamps the node's time to the interval that the round trip allows. A correct clock is unchanged.
Rows get that time, and the check of a `timestamp` column uses it. The median of the nodes' clocks was rejected, because it
decides nothing with one or two nodes.

A claim changes the setting on an existing marker topic. Without AlterConfigs it logs a warning, and the node's clock applies as before.

## The tests

`test_node_with_a_wrong_clock_does_not_fail_a_kafka_sink` and `test_node_whose_clock_is_behind_writes_current_kafka_timestamps`
in `tests/integration/cluster/test_wrong_node_clock.py`. Both fail with 897b4eb.
