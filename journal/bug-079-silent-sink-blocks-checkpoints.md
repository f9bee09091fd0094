# Bug 79: a node that joined while Kafka sinks were silent blocked checkpoints

**Found by** the tester who checks recorded histories.

**Symptom.** With 12 sinks on a paused broker, a replaced node delayed all commits, also those of a file sink, by 60 s.

**Cause.** A node read each topic's limits when it first validated rows for a checkpoint, one sink after another, with a timeout of 5 s each.

**Fix.** An attempt starts to read the limits of all sinks at once, in the background. Validation waits until 3 s after that start, and is
skipped while the limits are unknown. A broker's later rejection names the row as before. Not waiting at all was rejected, because the first
checkpoint of a healthy job would then be validated only by chance.

**Test.** `test_checkpoints_continue_when_a_node_joins_while_the_sinks_are_silent` in `tests/integration/kafka_sources/test_kafka_progress.py`, which fails
with 897b4eb.
