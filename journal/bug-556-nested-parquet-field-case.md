# Bug 556: a nested Parquet field in another letter case is NULL

Found by the tester of other projects' public bug reports.

**How it showed.** A table declared `detail.priceMicros` over Hive's lower-case schema, and all values were NULL. Flink reads them.

**Cause.** `FindStoredField` compared exact names at every level. Flink does that only for top-level columns.

**Fix.** A field of a ROW without an exact match takes the first stored field whose name differs only in the case of ASCII letters. Two declared fields
that would read one stored field fail the job, since they would share a reader.

**Cost.** It caused [bug 648](bug-648-nested-parquet-case-failures.md).

**Test.** `test_only_nested_fields_match_in_another_letter_case` in `tests/integration/formats/test_parquet_source.py`.
