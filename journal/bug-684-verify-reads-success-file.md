# Bug 684: `verify` fails on a Parquet sink's own success file

Found by the tester of the connectors.

**How it showed.** With a success file named `done`, `verify` failed with "Parquet file size is 0 bytes".

**Cause.** Every visible file went to the Parquet reader.

**Fix.** `ReadFileRecords`, which `verify` and both forms of `diff` now use, gives an empty file no rows. The rows of an emptied part file are therefore missing.

**Test.** `test_a_visible_success_file_has_no_rows`.
