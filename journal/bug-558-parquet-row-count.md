# Bug 558: a Parquet footer with too small a row count loses rows

Found by the tester of other projects' public bug reports.

**How it showed.** A file whose `FileMetaData.num_rows` is 0, as parquet-rs 0.3.0 wrote it, gave 0 of 50 rows, and `verify` passed.

**Cause.** The reader ended at that count. Flink and PyArrow read every row group.

**Fix.** The row count is the sum over the row groups, and each group's count must equal the value count of its flat columns.

**Cost.** None. A job that has already finished such a file does not read it again.

**Test.** `test_row_count_is_that_of_the_row_groups` in `tests/integration/formats/test_parquet_source.py`. `tests/parquet` asserts for each damaged file that
the rows read equal the announced count.
