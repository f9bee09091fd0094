# Bug 562: `debezium-json` with a `key.format` differs from Flink

Found by the tester of public reports.

**How it showed.** With the default `value.fields-include`, Flink read `value.source.timestamp` as NULL, and joined every payment with the last rate. Lockstep read the value.

**Cause.** The defect is Flink's. Its Kafka source seems to count the key's fields twice when it locates the format's metadata.

**Fix.** `FindLostFormatMetadata` refuses a query over such a table if it declares a `value.*` metadata column, and names `EXCEPT_KEY`, with which the tester saw the value in both engines.

**Test.** `test_a_key_format_needs_values_without_the_key`.
