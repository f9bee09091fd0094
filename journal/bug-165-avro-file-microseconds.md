# Bug 165: An Avro file sink writes milliseconds as `timestamp-micros`

Found by the tester of the connectors, at commit 256570b.

## How it showed

A filesystem sink has the format `avro`, `avro.timestamp_mapping.legacy` set to `false`, and a TIMESTAMP(6) or
TIMESTAMP_LTZ(6) column. The job exits with 0. The schema of its file says `local-timestamp-micros` or `timestamp-micros`,
and fastavro reads `2024-01-01 00:00:00.123456` as `1970-01-20 17:21:07.200123`. The microseconds are lost. Unmodified
Flink refuses both tables, so no result of Flink has these values.

## Promise

The option "allows TIMESTAMP_LTZ and precisions up to 6" (docs/formats.md, Avro), and what is not supported is refused at
plan time.

## Cause

`SchemaDeriver` chooses the microsecond type, and `AvroEncoder` always writes `Timestamp::millis`. That reproduces the
Kafka sink of Flink, whose message for a top-level TIMESTAMP(6) has the same bytes. The file format of Flink rejects the
precision instead, and so does its Kafka sink for a table that also has the type in a ROW and an ARRAY. Bug 161 reaches the
same encoder through `avro-confluent.schema`.

## Fix

The file sink refuses a precision above 3 at any depth, as Flink does. Writing microseconds was rejected: both engines read them back as milliseconds.
The Kafka sink is unchanged, because its bytes equal Flink's.

## Test

`test_avro_file_has_timestamps_in_the_unit_of_its_schema` in `tests/integration/formats/test_connector_differences.py`.
