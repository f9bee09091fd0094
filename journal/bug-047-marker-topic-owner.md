# Bug 47: two jobs wrote one topic, and a recreated topic kept the old marker

**Found by** the tester of the Kafka connector.

**Symptom.** After the marker topic was deleted and a second job had claimed the output, the first job kept committing. After the output
topic was recreated, the old job's marker called the new job's empty topic complete.

**Cause.** A write names the topic, and only a fetch has its id. The read before a commit fetched nothing if the write's offset was below the
old topic's end. The completeness writer read nothing back. A completeness key has no topic id.

**Fix.** Every transaction reads the marker topic through its own marker before it commits, and an offset below the last read is an error.
The completeness writer does the same, and checks the claim. A claim resets other jobs' markers of its topic to the least watermark.

**Failed attempt.** A tombstone instead of the reset broke a consumer that parses every value as JSON, as the documents allow.

**Cost.** One fetch for each completeness marker. The superseded value stays in the log until compaction, as any does.

**Test.** The two tests with a recreated topic in `tests/integration/completeness/test_marker_ancestry.py`.
