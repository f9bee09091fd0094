# Bug 598: `diff` of two directories compares lines instead of rows

Found by the tester of the operator's tools.

**How it showed.** It rejected equal Avro and partitioned sinks, refused Parquet, and passed CSV files in which two rows had exchanged the lines of a string.

**Cause.** It split every file at line feeds, and took each directory for a sink.

**Fix.** `reference --output-directory` records the format beside the rows, and `diff` reads both sides with it. Avro records are escaped, so that each is one line. Without that record, the extension selects CSV or Avro.

**Limits.** The output of two jobs has no such record. Their Parquet files are refused unless they are equal, and their CSV is split with the default delimiter and quotes. `diff JOB.sql DIRECTORY` has the job's format.

**Test.** `test_directory_diff.py`, with a lost, a repeated, a changed and a moved row in each format.
