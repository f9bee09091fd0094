CREATE TABLE orders_file (message BYTES) WITH ('connector' = 'filesystem', 'path' = 'input/orders', 'format' = 'json');
CREATE TABLE orders (message BYTES) WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}orders', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'raw');
INSERT INTO orders SELECT * FROM orders_file;
CREATE TABLE legacy_file (message BYTES) WITH ('connector' = 'filesystem', 'path' = 'input/legacy', 'format' = 'json');
CREATE TABLE legacy (message BYTES) WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}legacy', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'raw');
INSERT INTO legacy SELECT * FROM legacy_file;
