# Bug 153: a partial record is counted again after a restore between its rows

Found by the tester of the core.

## How it showed

A file has three lines, each a JSON array followed by a second value, which is ignored. After some kills, `run` and `audit`
report 5 partial records, while `audit --records` lists 3. A run without a restart reports 3. A clean stop has the same
effect as a kill. The totals `read`, `accepted` and the number of output rows are right.

## The promise

Restoring from a checkpoint counts nothing twice (B3), and no failure repeats an entry of the audit trail (VA8, VA9).

## The cause

`PartitionBuffer::ConsumePositions` (`src/runtime/input/partition_buffer.cpp`) counts a partial record once its first row
is consumed. A restore from a position inside that record decodes it again. `PartitionBuffer::AppendChunk` skips the
consumed rows, but not the record's entry in `malformed_records`.

## The fix

`ConsumePositions` passes over a partial record that starts before the partition's position. A total that is already too high stays so.

## The test

`tests/integration/verification/test_partial_record_count.py` fails with 6cdd2df.
