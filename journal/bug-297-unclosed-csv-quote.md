# Bug 297: an unclosed quote blocks a CSV file of over 64 MiB

Found by the tester of the leads. Commits 256570b and 6cdd2df have it.

**How it showed.** A file has the line `1,"unclosed` and then 70,000 lines of 1 KB without a quote. The job fails with "a record
is larger than the limit of 64 MiB" and a hint about JSON, also with `csv.ignore-parse-errors` or that offset in
`scan.skip.records`. Unmodified Flink 2.2.0 with `csv.ignore-parse-errors` discards about 20 MB and commits 50,078 rows. With
1,000 later lines, both engines discard the rest of the file as one record.

**Promise.** With `ignore-parse-errors`, a record with invalid syntax is skipped (FO3). An error names the option that gets past
it (IN1). The limit of 64 MiB for a record is documented (FO8).

**Cause.** `CsvSplitter::SkipRecord` ends an oversized record only after `kTextAfterQuote` (bug 255), and not after
`kUnclosedQuote`.

**Fix.** A malformed record (bug 342) whose quotes take it beyond the limit ends with its first line, which is then malformed and can be ignored or skipped. Every later line is read, whereas
Flink discards about 20 MB of them. No offset changes, since such a record always failed the job.

**Test.** `test_an_unclosed_quote_does_not_block_a_large_csv_file` in `tests/integration/memory/test_operating_limits.py`.
It now checks the rows and a skip entry too, and fails at 6cdd2df.
