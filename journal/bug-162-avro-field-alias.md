# Bug 162: An Avro field alias applies to a record of another name

Found by the tester of the connectors, at commit 256570b.

## How it showed

The `avro-confluent.schema` of a source is the record `Bid`, whose field `price` has the alias `amount`. A message has the
writer schema `Offer` with the field `amount`. Unmodified Flink gives the default of `price`, NULL. Lockstep gives the
value of `amount`. If the record of the writer is named `Bid`, both give the value.

## Promise

Avro values are decoded as by Flink 2.2.0 (docs/formats.md). The differences from Flink on that page do not list this.

## Cause

`AvroSchemaResolution::ResolveRecord` applies `field_indexes_by_alias` to any record, and `AvroType` keeps no record name.
In Flink an alias takes effect only if the names of the two records match.

## Fix

A field alias applies only if the writer's record has the full name of the reader's record or of one of its aliases. It costs nothing per message.

## Test

`test_avro_field_alias_applies_only_within_its_record` in `tests/integration/formats/test_connector_differences.py` fails at 897b4eb.
The cases `avro_field_alias_of_*` in `test_message_formats.py` compare namespaces and record aliases with unmodified Flink.
