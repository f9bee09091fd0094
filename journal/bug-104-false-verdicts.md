# Bug 104: the tools reject correct output, or write although they only read

Found by the review of the known issues and by the tester of edits. Each test below is in `tests/integration/test_verify_verdicts.py` unless it says otherwise, and fails with 6cdd2df.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a change of `avro.codec`, `verify` called an intact file corrupt. | Every file was read with the header of the current options. | Each file's own header is parsed. | `test_files_with_an_earlier_avro_codec_are_verified` |
| Renaming a sink with a NOT NULL column made it unverifiable for good. | The constraint's message has the sink's name, and is a literal in the fingerprint. | An edit also compares the fingerprint that the query has under the saved name. Removing the literal from fingerprints would have orphaned the released checkpoints. | `test_a_renamed_sink_with_a_not_null_column_is_verified` |
| `verify`, `audit`, `diff --store` and `reconcile` appended a `barrier` to the marker topic. | They read it as a publisher does. | They read up to its high watermark. A deposed leader can then show an earlier marker, as it can show earlier rows. | `test_verify_writes_nothing_to_the_marker_topic` |
