# Bug 203: an ordered upsert sink that is down pauses the input too early

Found by the tester of the Kafka sink's fixes. It came with the fix of bug 113; commit 256570b did not have it.

**How it showed.** Eight nodes wrote CUMULATE totals to an `upsert-kafka` table with the key `window_start, k`, whose broker took no rows.
The input had one window for each checkpoint with output. It paused after 12 of 16 seconds of events, with about 2,000 rows waiting. With
the key `window_end, k`, and with commit 256570b, the job read all 16. No row is lost, but the pause holds the job's other queries too.

**Promise.** While a sink is down, input pauses only beyond 1 GiB per node or 64 checkpoints (`docs/operations.md`, Failures).

**Cause.** `OutputPublisher::IsBacklogged` compared the number of queued units with `kMaxUnpublishedCheckpointCount`. One node now queues
the units of all shards of an ordered sink, so the limit was 64 checkpoints divided by the node count. By the code, 48 nodes paused at the second
unpublished checkpoint, and 65 or more at every checkpoint, also with a healthy sink. The limit of 1 GiB likewise applied to all
nodes' output together.

**Fix.** It counts the distinct checkpoints in a queue. Of an ordered sink, only the shard with the most bytes counts toward the 1 GiB.

**Cost.** While an ordered sink is down, the store holds up to 1 GiB for each of its shards, which is the documented limit for each node.
No test covers the byte limit of an ordered sink.

**Test.** `test_input_continues_while_an_ordered_sink_is_down` in `tests/integration/kafka_sinks/test_kafka_sink_stalls.py`.
