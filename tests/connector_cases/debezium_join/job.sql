-- The watermarks pass no row before the input ends, so Flink's result does not depend on its schedule.
CREATE TABLE payments (id INT, currency STRING, paid TIMESTAMP(3), WATERMARK FOR paid AS paid - INTERVAL '1' DAY)
WITH ('connector' = 'filesystem', 'path' = 'input/payments', 'format' = 'csv');
CREATE TABLE file_rates (currency STRING PRIMARY KEY NOT ENFORCED, rate FLOAT, note STRING, valid_from TIMESTAMP(3),
  WATERMARK FOR valid_from AS valid_from - INTERVAL '1' DAY)
WITH ('connector' = 'filesystem', 'path' = 'input/rates', 'format' = 'debezium-json');
CREATE TABLE topic_rates (currency STRING PRIMARY KEY NOT ENFORCED, rate DECIMAL(8, 3), note STRING,
  changed TIMESTAMP(3) METADATA FROM 'value.source.timestamp' VIRTUAL, log_offset BIGINT METADATA FROM 'offset' VIRTUAL,
  ingested TIMESTAMP_LTZ(3) METADATA FROM 'value.ingestion-timestamp' VIRTUAL, origin STRING METADATA FROM 'value.source.table' VIRTUAL,
  layout STRING METADATA FROM 'value.schema' VIRTUAL, properties MAP<STRING, STRING> METADATA FROM 'value.source.properties' VIRTUAL,
  WATERMARK FOR changed AS changed - INTERVAL '1' DAY)
WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}rates', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'value.format' = 'debezium-json',
  'value.debezium-json.schema-include' = 'true', 'value.debezium-json.ignore-parse-errors' = 'true');
CREATE TABLE by_column (id INT, rate FLOAT, note STRING) WITH ('connector' = 'filesystem', 'path' = 'output/by_column', 'format' = 'json');
CREATE TABLE by_metadata (id INT, rate DECIMAL(8, 3), note STRING, log_offset BIGINT, ingested TIMESTAMP_LTZ(3), origin STRING, layout STRING, is_snapshot STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/by_metadata', 'format' = 'csv');
INSERT INTO by_column SELECT id, rate, note
FROM payments p JOIN file_rates FOR SYSTEM_TIME AS OF p.paid AS r ON p.currency = r.currency;
INSERT INTO by_metadata SELECT id, rate, note, log_offset, ingested, origin, layout, properties['snapshot']
FROM payments p LEFT JOIN topic_rates FOR SYSTEM_TIME AS OF p.paid AS r ON p.currency = r.currency;
