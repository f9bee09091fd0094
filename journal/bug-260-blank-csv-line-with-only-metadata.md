# Bug 260: a blank CSV line gives no row if the job reads only metadata

Found by the tester of the formats' and tools' fixes. It is a remaining case of bug 166. Commits 256570b and 897b4eb have it too.

## How it showed

A file has two records and a blank line, its first column is an INT, and the query selects only `file.name`. Unmodified Flink
gives three rows, and Lockstep two. With a STRING as the first column, they agree.

## The promise

Committed rows equal Flink's (EQ1, FO1).

## The cause

If no physical column is used, `CsvFormat::CreateBlankLineFilter` validates the first one. Flink's projection adds that column
only if no metadata column is used either.

## The fix

A blank line is a row if the job reads metadata and no physical column. The first column is converted only if the job reads no column at all.

## The test

`test_a_blank_csv_line_is_a_row_if_the_job_reads_only_metadata` in `tests/integration/file_sources/test_file_input_edge_cases.py`.
