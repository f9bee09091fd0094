"""A seeded fuzzer of edits, restores and incidents, on real Kafka and file sinks."""
