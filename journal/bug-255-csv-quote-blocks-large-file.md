# Bug 255: one unescaped quote blocks a CSV file of over 64 MiB

Found by the tester of the formats' and tools' fixes. It is a regression of b0b9de5a, the fix of bug 220. Commits 256570b and
897b4eb do not have it.

## How it showed

A file has the line `1,"size "L"`, and then 70 MB of valid lines without a quote. The job fails with "a record is larger than the
limit of 64 MiB", both with `csv.ignore-parse-errors` and with that offset in `scan.skip.records`. The earlier commits skip the
one line. With `"size "XL"` the job succeeds.

## The promise

With `ignore-parse-errors`, a record with invalid syntax is skipped (FO3). `scan.skip.records` hides a malformed record (IN3), and
an error names the option that gets past it (IN1).

## The cause

`CsvSplitter::SkipRecord` drops the `L`, so the last quote opens a field. It falls back to the first line break only at a second
error or at the end of the file, and `FileReader::DoubleReadSize` throws before it reaches either.

## The fix

A record whose recovery exceeds 64 MiB ends at its first line break, as after a second error. The reader gives the splitter two bytes more than
that before it fails, so the result does not depend on the read size. Such a line still costs a read of up to 64 MiB.

## The test

`test_one_unescaped_quote_does_not_block_a_large_csv_file` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
