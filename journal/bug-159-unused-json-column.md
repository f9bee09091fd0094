# Bug 159: With `json.ignore-parse-errors`, an unused column of a JSON file loses or changes rows

Found by the tester of the connectors, at commit 256570b.

## How it showed

A file table declares `id INT, device INT`, and the job reads only `id`. Unmodified Flink with its filesystem connector
gives the `id` of each line. Lockstep exits with 0 and gives:

| Line | Flink | Lockstep |
|---|---|---|
| `{"device":{"os":"ios"},"id":2}` | 2 | NULL |
| `{"device":{"id":7},"id":3}` | 3 | 7 |
| `{"device":[],"id":4}` | 4 | No row |

An object in an unused ARRAY column and an array in an unused ROW column have the same effects. Without the option, or
without the declaration of the unused column, the rows are equal.

Two more differences have the same cause. With `json.fail-on-missing-field`, a missing unused column fails the job, and
not Flink. Without any option, a repeated field is counted against the declared columns instead of the used ones: of the
columns `a`, `b` and `c`, `SELECT a` gives 2 for `{"a":1,"a":2,"b":3}` where Flink gives 1, and NULL for
`{"b":1,"b":2,"b":3,"a":4}` where Flink gives 4.

## Promise

Of a JSON file, only the columns that the job reads are validated, as in Flink (docs/formats.md). The differences from
Flink on that page do not list this.

## Cause

Flink pushes the projection into its file source, so its parser treats an unused column as an unknown field and skips
it whole. `JsonFormat::CreateDecoder` turns `skips_unused_columns` off under either option, so that the rows of a query do
not depend on other queries. The parser then reproduces, for an unused column, how Flink misreads a container that does
not fit a used one. `JsonParser::ConvertRow` counts unused columns in `assigned_count`. `tools/flink-oracle` accepts no
projection pushdown, so no recorded case shows the difference.

## Fix

A file decoder is built for the used columns alone (`ProjectUsedColumns`), so the parser and the fast paths see an unused one as an unknown field.
The used columns are those of all queries and of the watermark. The columns that each decoder returns would not do: the outlier scan, each pipeline and each thread of
the reference decode different ones, and would disagree on malformed records.

Cost: on such records, a query's rows can change when another query starts to read the column, and differ from those of a Flink job that runs the query alone.
`test_unused_columns.py` compares all three effects with unmodified Flink.

The differential fuzzer cannot report these effects as false differences, although the oracle still has no pushdown. `TableGenerator.format_records` writes each declared
field once, with a value of its type; no table gets `ignore-parse-errors` or `fail-on-missing-field`; and the shrinker removes only whole records and outputs.

## Test

`test_unused_column_of_a_json_file_changes_no_row` in `tests/integration/formats/test_connector_differences.py`.
