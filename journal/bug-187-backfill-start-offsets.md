# Bug 187: a backfill at `timestamp` or `specific-offsets` starts elsewhere than the job

Found by the tester of the sinks' fixes.

## How it showed

A topic gains a partition, which the live job reads from its first record. With `specific-offsets`, the backfill starts
the unlisted partition at the offset that the job has committed to its group, and so omits all records that the job has
read there. With `timestamp`, it omits the records whose Kafka timestamps precede the option, also in a partition that
was empty at the start of the job. A window counted 1 event instead of 3, with exit status 0.

## Promise

A run with the exported overrides gives the rows of the live job from the same input (docs/equality.md,
docs/migration.md).

## Cause

`HasMovingStart` in `replayed_partitions.cpp` assumes that the SQL determines the start offsets in these two modes. So
the export has no `name_partition` lines, and `ArrangePartitions` would not apply their offsets.

## Fix

The export has `name_partition` lines in these modes too, with the job's timestamp or specific offsets in the field
`startup`. A backfill with the same value starts at the job's offsets. One with another value still starts where its SQL
says, which is how a user skips expired records.

## Cost

One more line for each partition. An earlier export must be repeated.

## Test

The two tests whose names start with `test_a_backfill` in `tests/integration/verification/test_incomplete_replay_input.py`. Their
first cases are the controls.
