# Bug 139: A skipped range that ends after the last record fails the job, and cannot be corrected

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

Retention has deleted offsets 25 to 34 of a partition with 45 records. As docs/incidents.md advises, the operator
chooses a later end: `'scan.skip.records' = 'bids-0:25-999'`. The job fails with "offset 1000 is out of range: the log
was truncated", and names no remedy. It had first saved a checkpoint at offset 1000, so the corrected entry `25-34`
fails too, with "has changed below offset 1000, which the job has already consumed". All queries of the job stay down
until the partition has 1,000 records, and those are then skipped. A range that ends within the log works.

## Promise

With the option that the error names, the job resumes with every open window, and reading continues just after the range
(docs/incidents.md).

## Cause

The Kafka reader moves its position to the end of a skipped range without comparing it with the log end offset. A
checkpoint saves that position, the next fetch is out of range, and `UpdateRecordSkips`
(cluster/jobs/input_validation.cpp) counts the offsets below the position as consumed.

## Fix

The reader continues at the end of the range or of the log, whichever is earlier, and the decoder skips the rest of the
range as it arrives. That costs two offset requests for each skip. A checkpoint of release 0.2.0 that is already beyond
the log's end still fails until the partition reaches that offset.

## Test

`test_a_skipped_range_may_end_after_the_last_record` in `tests/integration/skips/test_skip_remedies.py`.
