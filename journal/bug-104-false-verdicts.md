# Bug 104: the tools reject correct output, or write although they only read

Found by the review of the known issues and by the tester of edits. Each test below is in `tests/integration/verification/test_verify_verdicts.py` unless it says otherwise, and fails with 6cdd2df.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a change of `avro.codec`, `verify` called an intact file corrupt. | Every file was read with the header of the current options. | Each file's own header is parsed. | `test_files_with_an_earlier_avro_codec_are_verified` |
| Renaming a sink with a NOT NULL column made it unverifiable for good. | The constraint's message has the sink's name, and is a literal in the fingerprint. | An edit also compares the fingerprint that the query has under the saved name. Removing the literal from fingerprints would have orphaned the released checkpoints. | `test_a_renamed_sink_with_a_not_null_column_is_verified` |
| `verify`, `audit`, `diff --store` and `reconcile` appended a `barrier` to the marker topic. | They read it as a publisher does. | They read up to its high watermark. A deposed leader can then show an earlier marker, as it can show earlier rows. | `test_verify_writes_nothing_to_the_marker_topic` |
| A stateless query had written a record that was then skipped for a window query, and `verify` called its row unexpected. | The replay applied the current `scan.skip.records` to every query. | The manifest keeps the earlier value for each pipeline that had passed the change. A skip under an earlier release has no such record. | `test_a_record_that_a_stateless_query_wrote_before_its_skip_is_verified` |
| `verify --from` rejected a window with an outlier that was read before the range. | The start was chosen by watermarks, which an outlier does not raise. | The start also precedes the outliers in the range. One beyond the job's output is ignored, or a record of the year 9999 would require all input for good. | `test_a_range_is_replayed_from_before_its_outlier` |
| `audit` counted a late record as accepted once its entry had expired. | The total was counted from the entries. | The positions of expired late and outlier records are kept, at a few bytes each, and `audit` reads them. A counter in the manifest was rejected: several nodes can drop one record, in different checkpoints. | `test_a_late_record_stays_in_the_totals_after_its_entry_has_expired` |

The reports' other cases were fixed earlier: a session remainder of `reconcile`, reordered tables in `diff --store`, and the creation of a marker topic.

**Earlier releases.** Up to 0.2.0, nothing stored the earlier skips, why a sink was marked as changed, or anything of an expired entry. No fix can exist, so the tools say so.

| Case | Evidence | Result | Test |
|---|---|---|---|
| A skip | Several pipelines read a table with skips, and an ordered one has rows but no `min_row_watermark`. A row with a NULL watermark leaves the same trace. | A difference is `cannot decide`. Equal rows are still `verified`. | `ConsumedSkipsTest`, for the evidence only |
| An expiry, or a savepoint | The manifest counts more late rows than the trail has drops. Expired positions have no drops, so the test ends with the first of them. | `audit` prints `cannot decide`. | The case `is_earlier_release` of the last test above |
| A rename | | It was already `incomplete`. | |
