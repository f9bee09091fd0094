# Bug 146: A second edit moves the `latest-offset` start of an added table

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

An edit adds a table with `latest-offset` and a query, which fails on a division by zero before the changed job's first
checkpoint. The operator adds a WHERE clause and runs it again. The table then starts at its new end: 15 records are
lost, the first window has 5 of 10, and there is no gap. With `scan.skip.records` instead of the second edit, no record
is lost.

## Promise

The startup mode applies only to a job's first start (docs/kafka.md), and an added query never emits a partial window
(docs/changing-jobs.md).

## Cause

`ApplyJobToManifest` undoes the first edit with `CopyJobFields(before_change)`, which also restores `tables`, and so
discards the resolved start offsets of the added table. Bug 114 is the same loss at checkpoint 0, in another branch of
that function.

## Fix

That of [bug 114](bug-114-edit-before-first-checkpoint.md): first listings are kept apart from the fields that an undone edit
restores.

## Test

`test_an_added_table_keeps_its_latest_offset_start_after_a_failure` in `tests/integration/job_changes/test_edit_sequences.py`. Its
case with a skip is the control.
