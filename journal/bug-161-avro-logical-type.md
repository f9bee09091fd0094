# Bug 161: `avro-confluent.schema` with another logical type is accepted

Found by the tester of the connectors, at commit 256570b.

## How it showed

A sink has a TIMESTAMP(3) or TIMESTAMP(6) column, and its `avro-confluent.schema` gives the field the logical type
`timestamp-micros`. Unmodified Flink refuses both tables. Lockstep registers the schema, writes milliseconds and exits
with 0, so a consumer decodes 2024-01-01 as a time in January 1970.

Flink also refuses, and Lockstep accepts, `local-timestamp-millis` and a plain `long` for TIMESTAMP(3), and
`timestamp-millis` for a BIGINT source column. A source with `timestamp-micros` reads microseconds as milliseconds.

## Promise

The schema must match the columns (docs/formats.md, Avro), and what is not supported is refused at plan time.

## Cause

`MatchesAvroType` compares the Avro kind, the nullability and the decimal scale, but not the logical type. The encoder
always writes `Timestamp::millis`.

## Fix

`MatchesAvroType` refuses a timestamp, time or date column whose logical type has another unit than the one that is read and written. Combinations that Flink
refuses and whose values are right, such as a plain `long`, stay accepted, since refusing them would only stop working jobs.

## Test

`test_avro_schema_must_have_the_logical_type_of_its_column` in `tests/integration/formats/test_connector_differences.py`.
