# Bug 593: `verify` crashes or rejects a sink after `sink.skip.rows`

Found by the tester of edits.

**How it showed.** After a Kafka sink had skipped a row, `verify` ended with a range error, or reported a window that was not yet due as missing.

**Cause.** The reference says by index which of its rows are due. The sink's reader leaves out the skipped rows, so the later indexes were shifted.

**Fix.** `AppendExpectedRows` reads the staged rows of a partitioned sink one at a time, and the flags of the skipped ones are removed too.

**Cost.** None for a job.

**Test.** `test_a_skipped_message_is_not_required` in `tests/integration/verification/test_keyed_sinks.py`.
