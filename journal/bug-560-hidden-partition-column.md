# Bug 560: a partition column that starts with `_` hides the table

Found by the tester of other projects' public bug reports, and the second form by the tester of the leads.

**How it showed.** A source with `PARTITIONED BY (_day)` read 0 of 10 rows without a warning. A TIMESTAMP partition for February 30 was read as February 28.

**Cause.** The rule for hidden names also applied to the directories of declared keys. The timestamp parser of the formats moves a day beyond the month's end
back.

**Fix.** Flink skips these directories too, so no result is both Flink's and the expected one. The listing fails the job at such a directory, and names the way
out. A path that is itself such a directory works as before. The date of a TIMESTAMP partition must exist.

**Cost.** Such a table needs its directories renamed.

**Test.** `test_hidden_or_impossible_partition_fails_the_job` in `tests/integration/file_sources/test_partitioned_source.py`.
