# Bug 524: the `fixed` partitioner moves upserted keys

Found by the tester of the leads.

**How it showed.** After a node's restart, 193 to 300 of 300 keys had an old total as their last message in another partition.

**Cause.** The partition was the index of the node that staged the row, and a key's node changes with the membership.

**Fix.** An `upsert-kafka` sink with `fixed` writes partition 0 from every node. Hashing the key would spread the load, but would have moved the keys of
every job on one node, whose topics are right.

**Cost.** Such a sink uses one partition.

**Test.** `test_the_fixed_partitioner_keeps_a_key_in_one_partition` in `tests/integration/kafka_sinks/test_window_order.py`.
