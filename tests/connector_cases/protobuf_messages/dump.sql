CREATE TABLE written_orders (message BYTES) WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}written_orders', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'raw');
CREATE TABLE written_orders_file (message BYTES) WITH ('connector' = 'filesystem', 'path' = 'output/written_orders', 'format' = 'json');
INSERT INTO written_orders_file SELECT * FROM written_orders;
CREATE TABLE written_legacy (message BYTES) WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}written_legacy', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'raw');
CREATE TABLE written_legacy_file (message BYTES) WITH ('connector' = 'filesystem', 'path' = 'output/written_legacy', 'format' = 'json');
INSERT INTO written_legacy_file SELECT * FROM written_legacy;
