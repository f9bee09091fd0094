# Bug 529: on brokers without topic ids, a table reads one topic in place of another

Found by the tester of the connectors.

**How it showed.** Kafka 2.8.2 with `inter.broker.protocol.version` 2.7 gives every topic the id 0. A table of two topics lost 3,650 of 16,000 records and repeated as many, with exit status 0.
Two sink topics counted as one destination.

**Cause.** Fetches, claims and destinations are keyed by the topic id, and nothing refused the id 0.

**Fix.** The parser of the metadata, through which every id comes, fails with the setting to raise. A stored partition with the id 0 takes the id that its topic has got by then, so a job of
release 0.4.0 continues at its offsets instead of reporting a recreated topic.

Deriving an id from the topic's name would have kept such brokers usable. A recreated topic would then go unnoticed, and the job would continue in it at the old offsets.

**Cost.** Such brokers are no longer usable. A Kafka sink that was claimed under the id 0 needs a new topic once the setting is raised, as it did before.

**Test.** `tests/integration/kafka_sources/test_absent_topic_ids.py`. The adoption of ids was run once with the binary of release 0.4.0 behind the same proxy: 20 of 20 rows.
