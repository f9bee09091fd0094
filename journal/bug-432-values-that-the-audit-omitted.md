# Bugs 432 and 433: two omissions of the audit

## Bug 432: a DECIMAL that overflows

A comparison of the NULLs in a copied table with `audit --records` differed for 37 to 45 of 3,000 records, in JSON and CSV, from files and from Kafka. Each had a number beyond
its column's precision. As in Flink that is NULL even without `ignore-parse-errors`, so the parsers took it for a success, and counted only failures.

Every scalar that has content and yields NULL is now counted, in Avro too, and the fast paths decline such a record. The test is `test_a_decimal_that_overflows_is_listed_without_ignore_parse_errors`.
The first version missed a column that no query reads, because `ScalarReader` checked only its syntax; `JsonFastPathsEqualParser` found that. The two tests that require the fast paths to accept
every valid record now generate no overflow. Failing the job was rejected, since Flink's rows have the NULL.

## Bug 433: partly late records before a savepoint

`audit` detects missing entries by comparing the job's count of drops with the trail's. A partly late record has no drop, so after a start from a savepoint it was
`accepted`, without `cannot decide`. `partial_sinks` cannot give the count, because it names a sink once however many operators report the row. So a stored line now has
`partial_count`. The test is `test_partly_late_records_before_a_savepoint_leave_the_totals_undecided`.

## What held

If the list of late records is complete, the input without them gives the same rows with any longer watermark delay. That held for 41 queries on 50 seeds, with 107,791 listed
pairs of record and sink. With `lockstep.skip.failing-results`, the same queries gave the rows of their rewrite with NULLIF, and the trail had each of the 86,303 skipped results. The jobs were killed 159 times.
