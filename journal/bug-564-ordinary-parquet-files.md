# Bug 564: ordinary Parquet files fail the job

Found by the tester of other projects' public bug reports.

**How it showed.** `append_time BIGINT` over Kafka Connect's INT64 timestamp failed the job, and so does any file with a MAP whose key is optional. Flink reads
both.

**Cause.** A timestamp could be read only as one. Arrow converts the whole schema when it opens a file, and refuses such a map.

**Fix.** BIGINT takes the stored number of a timestamp, except for INT96.
Such a map is relabeled as a list of pairs before Arrow converts the schema, and MAP reads that list. Arrow has no public way to change a file's schema, so
the plugin sets a protected member; the alternative was a Thrift codec for the footer.

**Cost.** None.

**Test.** `test_bigint_takes_the_number_of_a_timestamp_unless_it_is_int96` and `test_map_may_have_optional_keys` in
`tests/integration/formats/test_parquet_source.py`.
