# Bug 564: ordinary Parquet files fail the job

Found by the tester of other projects' public bug reports.

**How it showed.** `append_time BIGINT` over Kafka Connect's INT64 timestamp failed the job, and so does any file with a MAP whose key is optional. Flink reads
both.

**Cause.** A timestamp could be read only as one. Arrow converts the whole schema when it opens a file, and refuses such a map.

**Fix.** BIGINT takes the stored number of a timestamp, except for INT96. The map is still open.

**Cost.** None.

**Test.** `test_bigint_takes_the_number_of_a_timestamp_unless_it_is_int96` in `tests/integration/formats/test_parquet_source.py`.
