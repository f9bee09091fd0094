# Bug 506: a partition stays idle after the idle timeout is removed

Found by the tester of the input's timing.

## How it showed

A job with an idle partition was resumed without `scan.watermark.idle-timeout`. The partition's next records were dropped as late.

## Cause

A checkpoint's `is_idle` was restored whatever the options were. Only a record or an outage ended it, and without a timeout `IdlenessTimer` reports no outage.

## Fix

A partition that is restored as idle without a timeout becomes active at the end of the open step, with an `active` override. It then holds the watermark, which is what the edit asks for. There is no other cost.

## Test

`test_partition_becomes_active_when_its_idle_timeout_is_removed` in `test_input_timing.py`.
