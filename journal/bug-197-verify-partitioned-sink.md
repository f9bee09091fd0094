# Bug 197: `verify` reports missing rows in a correct partitioned sink

Found by the tester of the sinks' fixes.

## How it showed

While nodes were killed and paused, 17 of 166 runs of `verify` on the running job failed. One reported 5 of 42 due rows
of a partitioned sink as missing, although the unpartitioned sinks were equal. No fault is needed: it repeats whenever
a rolling partitioned sink has pending rows beyond its marker.

## Promise

`verify` works on a running job, and reports only rows that are missing (docs/audit.md).

## Cause

The reference counts the due rows in the order of emission, and `CompareSink` requires that many rows from the start of
its spool. `PartitioningEncoder` groups each batch by directory, so the first rows of the spool are other ones.

## Fix

The reference ends a batch at each count of due rows, and at the start of the current watermark's rows, which may become such a count.
That costs up to three more calls of the encoder for 1,024 rows.

## Test

`test_a_sink_is_verified_while_rows_beyond_its_marker_await_a_roll` in `tests/integration/completeness/test_marker_consistency.py`.
Its case `partitioned` fails with 6cdd2df, and `plain` is the control.
