# Bug 502: after a brief outage, an idle table stays idle and drops its producers' retries

Found by the tester of the input's timing. It is the remainder of [bug 213](bug-213-brief-outage-of-idle-partition.md).

## How it showed

A broker rejected connections for 2 s. Records that were acknowledged 3 s later were dropped as late by a union with a busy table.

## Cause

The outage scheduled `active` for the end of the table's open step. Only some kinds of outage forced that step to end. For the others the table counted as drained, so it was passed
and kept following the other watermark.

## Fix

Like a record, every change of idleness enters the table's clock history. Its step therefore ends after the append delay, and by the rule of
[bug 500](bug-500-table-passed-without-proof.md) no table passes it before. The forced end of the step is gone, since it raised a clock without a confirmation, and so is the special
case for open transactions. The four kinds of outage in `PartitionActivity` became one.

## Cost

When an idle table becomes active without a record, the tables that it meets wait one append delay.

## Tests

`test_idle_table_awaits_retries_after_a_brief_outage` in `test_input_timing.py`, and `simulation_timing`.
