# Bug 643: an upgrade changes `file.path` of S3 objects within a job

Found by the tester of the fixes of starts, crashes and files. No release has it.

**How it showed.** Release 0.4.0 stopped a job within an object. After the upgrade, `WHERE location LIKE 's3://%'` kept 4 of 9,000 rows, and a group split in two.

**Cause.** The fix of [bug 557](bug-557-s3-path-pattern.md) changed the value from `s3://BUCKET/KEY` to `/KEY` for every job. It kept the objects that a stored
job's pattern had selected, but not those of a Kafka Connect archive. A new job's pattern such as `(s3://b/a/.*)` silently selected nothing.

**Fix.** A partition's descriptor records the `ObjectPathStyle` of the first listing, which decides both the value and the text that the pattern matches. A
descriptor without it has the style of 0.4.0. A pattern with `://`, which no path of Flink has, matches the location. Any other pattern that selects nothing,
but would with the bucket, fails the job.

Matching both texts was rejected: `.*/data/.*` would select all of a bucket named `data`, and `(?!/tmp/).*` would exclude nothing.

**Cost.** A table of 0.4.0 keeps a value that is not Flink's. A table that an edit adds to its job has `/KEY`, as has a successor.

**Test.** `test_pattern_and_metadata_keep_the_bucket` in `tests/integration/upgrades/test_recorded_file_jobs.py`, and the tests of patterns in
`tests/integration/file_sources/test_s3_source.py`.
