# Bug 622: a roll passes a pending file that is not listed, and then deletes it

Found by the tester of the connectors.

**How it showed.** 50 of 100 rows never became visible behind a complete marker, after one stale listing, or if a partition value ended with `__XLDIR__` on
MinIO.

**Cause.** The roll saw the file's record, found that the file existed, and continued without it. The file then counted as rolled. MinIO stores keys below a
directory with that suffix, but never lists them.

**Fix.** A roll takes every file that has a record, listed or not. On S3, the encoder escapes the last character of that suffix, so that the rolled file is
listed too. Staged output keeps its directory, so that a recovery repeats no file.

**Cost.** A file that the listing omits is read twice.

**Test.** `ARollIncludesAPendingFileThatTheListingOmits` in `tests/sinks/file_sink_test.cpp`, and `test_every_value_gets_its_directory_and_success_file` in
`tests/integration/file_sinks/test_s3_partition_values.py`.
