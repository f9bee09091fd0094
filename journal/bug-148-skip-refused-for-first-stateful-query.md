# Bug 148: The skip that a table's first stateful query asks for is refused

Found by the tester of the operator's tools, at commit 256570b.

## How it showed

A job has only a stateless query over a Kafka table. An edit adds a window, which reads the table from its start and
fails on an old record without an event time. The error says to add that record to `scan.skip.records`. With the entry,
the job fails with "has changed below offset 36, which the job has already consumed". A job that has both queries from
its start accepts the entry.

## Promise

The error names the option that gets past the cause, and with it the job resumes (docs/incidents.md).

## Cause

`ValidateConsumedInput` (cluster/jobs/input_validation.cpp) takes the least saved position of each partition. Until the
changed job's first checkpoint there is no ordered position, so the stateless query's counts, although the new query
starts at the startup position.

## Fix

A table that is read in order but has no ordered position counts as unread, as its slowest pipeline is at the start.

## Test

`test_the_first_stateful_query_of_a_table_can_skip_the_record_that_fails_it` in `tests/integration/skips/test_skip_remedies.py`. The case
with the added query fails without the fix.
