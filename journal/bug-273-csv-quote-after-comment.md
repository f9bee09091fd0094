# Bug 273: a stray quote directly after a comment line blocks a large CSV file

Found by the tester of the last fixes. It is the rest of bug 255. Commits 256570b and 897b4eb do not have it.

**How it showed.** With `csv.allow-comments` and `csv.ignore-parse-errors`, a file has a comment, the line `1,"size "L"`, and 70 MB
without a quote. The job fails with "a record is larger than the limit of 64 MiB". Without the comment, it skips the one line.

**Promise.** With `ignore-parse-errors`, a record with invalid syntax is skipped (FO3).

**Cause.** `CsvSplitter::SkipRecord` measures from after the comment, but the reader's limit includes the unconsumed comment, so the reader fails first.

**Fix.** The splitter consumes the comments before an incomplete record, so the reader measures the record alone. More than 64 MiB of consecutive
comments, which failed likewise, now pass too. No offset changes.

**Test.** `test_an_unescaped_quote_after_a_comment_does_not_block_a_large_csv_file` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
Its cases with comments fail at 6cdd2df.
