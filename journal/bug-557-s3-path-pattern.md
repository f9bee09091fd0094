# Bug 557: Flink's `source.path.regex-pattern` selects no S3 object

Found by the tester of other projects' public bug reports.

**How it showed.** The pattern `/lake/dt=2026-03-.*` gave 0 rows without a warning, and `file.path` was `s3://BUCKET/KEY` where Flink has `/KEY`.

**Cause.** Both used the whole location. Flink uses `Path.getPath`.

**Fix.** Both use `/KEY`. A pattern that starts with `s3:`, which can match nothing in Flink, still matches the location. A stored job keeps the objects that
its pattern selected before. Flink's behaviour is known from its filter class and bytecode; no Flink job ran against S3.

**Cost.** `file.path` changed its value within a job that was upgraded, until the fix of [bug 643](bug-643-file-path-after-upgrade.md).

**Test.** `test_pattern_and_metadata_have_the_path_without_the_bucket` in `tests/integration/file_sources/test_s3_source.py`.
