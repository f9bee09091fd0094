# Bug 160: A Kafka sink writes a header with a NULL value

Found by the tester of the connectors, at commit 256570b.

## How it showed

A query writes `MAP['trace', CAST(trace_id AS BYTES)]` to the metadata column `headers`. For a row whose `trace_id` is
NULL, unmodified Flink with Kafka connector 4.0.1 writes a message without headers. Lockstep writes the header `trace`
with a null value. A consumer that tests for the header sees another message, and one that decodes its value gets a null
that Flink never sent. `verify` compares only values.

## Promise

Committed rows equal those of Flink byte for byte (docs/equality.md).

## Cause

`AppendHeaders` in `staged_messages.cpp` writes every entry of the map. Flink leaves out those with a NULL value.

## Fix

The entry is omitted. By its source, Flink omits an entry with a NULL name too, for which Lockstep failed the job.
The id of such a row in `sink.skip.rows` changes.

## Test

`test_header_with_a_null_value_is_omitted` in `tests/integration/formats/test_connector_differences.py`.
Both NULL cases fail with 897b4eb.
