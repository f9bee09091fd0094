# Bug 505: with an idle timeout, a backlog drops window records and stops the TTL clock

Found by the tester of the core under faults.

## How it showed

After a crash, a job counted 158 of 500 records that a live job counts. With sparse topics, a join with a TTL emitted 0 of 5 matches, and deduplications repeated and suppressed rows.

## Cause

To imitate idleness, `AppendOrderBuffer::ShouldIgnoreTimestamp` moved the first record after a long gap in a backlog to the start of that gap. The record then raised the watermark before the
rest of its batch and before other tables' earlier records, and had a TTL stamp that was too old.

## Fix

The rule is removed, with the exception that it had needed in `AcceptLead` ([bug 84](bug-084-gap-stops-watermark.md)). A record keeps the step of its timestamp. Stored
`ignore_timestamps` overrides replay as before.

Deriving `idle` and `active` overrides from the gap was rejected. The log does not show whether a gap was an outage, after which retried records have old event times. Flink does not derive idleness
in a backlog either.

## Cost

In a backlog, a partition holds the watermark through its gaps, as it does without an idle timeout. The windows of that time stay open, and may spill. That was not measured.

## Tests

`test_backlog_with_an_idle_timeout_keeps_each_record_in_its_step` and `test_rows_are_independent_of_kills_stops_and_pauses` in `test_input_timing.py`, and `simulation_timing`.
The promise check no longer accepts an ignored timestamp.
