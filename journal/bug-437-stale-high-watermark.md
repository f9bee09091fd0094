# Bug 437: the documented way to read a Kafka marker could omit rows

**Symptom.** The manual told a consumer to read the marker, and then the output up to the high watermarks that it lists. A paused leader that had been replaced resumed, and answered
with offset 12. The last row that the marker covered had offset 56.

**Cause.** The consumer's metadata and the old leader were both stale, so their leader epochs agreed.

**Fix.** The marker has `end_offsets`. Its writer lists them after all rows are committed, from the leaders of the greatest epoch that three brokers know. That costs one metadata lookup and one
`ListOffsets` request to each leader for each marker, and a marker now waits for an output partition without a leader.

**Not built.** Writers could accumulate acknowledged offsets in their progress markers, which needs no trust in metadata. Rows of earlier releases would still need the listing, and a recreated
topic a reset.

**Test.** `test_windows_equal_the_reference_through_kills` in `tests/integration/kafka_sinks/test_kafka_sink.py` checks the field.
