# Bug 166: A missing or mistyped unused column of a CSV or Avro file fails the job

Found by the tester of the connectors, at commit 256570b.

## How it showed

A CSV table declares three columns, the job reads the first, and an older line has only two fields. Unmodified Flink with
its filesystem connector gives every row. Lockstep fails with "the record has 2 of the 3 declared fields". The message
advises skipping the record, which loses a row that Flink keeps.

An Avro file fails likewise, and not in Flink, if an unused INT column is written as `long`, or an unused NOT NULL column
is absent.

## Promise

Of a CSV file, only the columns that the job reads are validated, as in Flink (docs/formats.md). Committed rows equal
those of Flink (docs/equality.md).

## Cause

Flink pushes the projection into its file source. `CsvFormat::CreateDecoder` only turns unused columns into STRING, and
`CsvParser::Parse` still requires all fields. `ResolutionCache` resolves an Avro file against all declared columns. Bug 159
is the counterpart for JSON.

## Fix

An Avro file is resolved against the used columns only, as in bug 159. A CSV line needs as many fields as the job uses, and the missing ones are NULL.
`test_unused_columns.py` compares both with unmodified Flink.

If a job reads at most one column, Flink also makes a row of a blank line. This stayed open at first: offsets count records, so keeping such lines would shift the
positions, skips and overrides of existing jobs, and would do so again whenever an edit changed the used columns. The rule is now a `RecordNumbering` in the file's
descriptor, which is fixed when the job lists the file. After an edit to more columns, blank lines keep their offsets and yield no row. A blank line that would fail Flink's reader, as for an INT, or have a NULL event time is still skipped.
`test_blank_csv_line_is_a_row_if_the_job_reads_one_column` in `test_unused_columns.py` fails at 897b4eb.

Two cases then remained. The event time was judged by its declared nullability; the decoder now evaluates it for the blank line's row. And a job that had listed the file with
0.2.0 or with several used columns went on skipping blank lines. Its next attempt now records an offset in the descriptor, after every position and skip entry, from
which they count, so earlier offsets and replays keep their meaning. Making blank lines further rows of a neighbouring record would need no offset, but would
shift the row indexes in saved positions, and a skip of that record would drop them too.

## Test

`test_csv_file_may_lack_an_unused_column` in `tests/integration/formats/test_connector_differences.py`.
`test_a_blank_csv_line_is_a_row_if_it_has_a_computed_event_time` and `test_blank_csv_lines_become_rows_once_an_edited_job_reads_one_column` in
`test_file_input_edge_cases.py` fail at 6cdd2df. Their rows follow from the rule above and were not recorded from Flink.
