# Bug 141: `reconcile` publishes a short session if a partition was idle when the job stopped

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

At a rollback, the job has an idle timeout, and is stopped while its partitions are idle. A session that spans the
boundary continues on partition 1, in order and without a pause, while partition 0 is more than one session gap ahead.
`reconcile --publish` writes the session with 30 of its 50 records, and prints `reconciled`. Flink emits no session that
starts before the boundary, so 20 records are in no row. If no partition is idle at the stop, the row has all 50.

## Promise

The documented rollback counts each record once, and `reconcile` exits with status 0 only when nothing is missing
(docs/migration.md, docs/changing-jobs.md).

## Cause

`Reconciliation::ReconcileSink` replays the job's overrides over input that the job has never read. An `idle` override
ends only with an `active` one, which a stopped job does not record. So the partition stays out of the watermark however
many records it gets, and they are late.

## Test

`test_a_partition_that_was_idle_at_the_stop_keeps_its_later_records` in `tests/integration/cutover/test_reconcile_command.py`.
Its unmarked case is the control.

## Fix

The replay makes each such partition active in the step after the checkpoint's cut. It then holds the watermark, so no record is dropped
that the job could have kept.

**Cost.** A later straggler that another idle timeout would have dropped is counted.

**Test.** `test_a_partition_that_was_idle_at_the_stop_keeps_its_later_records` in `tests/integration/cutover/test_reconcile_command.py`.
