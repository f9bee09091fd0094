# Bug 342: the inner lines of a valid CSV field of over 64 MiB become records

Found by a review of the fix of bug 297, of which it is a regression. No release has it.

**How it showed.** A quoted field has 70,000 lines of 1 KB. With `csv.ignore-parse-errors`, the job exited with 0 and committed 70,002 rows for a file of 3 records.

**Promise.** A record above 64 MiB fails the job (FO8).

**Cause.** `CsvSplitter::SkipRecord` took every quote that is open at the limit for one that never closes.

**Fix.** The splitter scans such a record to its end through a second reader, in blocks of 1 MiB (`LookaheadSplitter`). Only a syntax error ends it with its first line.
A valid one fails the job with the error about its size. It costs one more read of that record, and for a compressed file the decompression of what precedes it.

**Test.** `test_the_inner_lines_of_an_oversized_csv_field_are_no_records` in `tests/integration/memory/test_operating_limits.py`. Both cases failed before the fix.
