CREATE TABLE orders (id INT, quantity INT, balance BIGINT, `hash` BIGINT, weight FLOAT, score DOUBLE, is_gift BOOLEAN, note STRING, token BYTES,
  status STRING, code INT, main ROW<name STRING, sizes ARRAY<INT>>, items ARRAY<ROW<sizes ARRAY<INT>, part ROW<name STRING>>>, tags ARRAY<STRING>,
  counts MAP<STRING, BIGINT>, extras MAP<STRING, ROW<name STRING>>, account INT, card STRING)
WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}orders', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'protobuf',
  'protobuf.descriptor-file' = 'types.desc', 'protobuf.message-class-name' = 'com.example.shop.OrderOuterClass$Order', 'protobuf.ignore-parse-errors' = 'true');
CREATE TABLE legacy (id BIGINT, amount INT, label STRING, tier STRING, codes ARRAY<BIGINT>, detail ROW<rate DOUBLE>)
WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}legacy', 'properties.bootstrap.servers' = '${env:BROKERS}',
  'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset', 'format' = 'protobuf',
  'protobuf.descriptor-file' = 'types.desc', 'protobuf.message-class-name' = 'shop.Legacy', 'protobuf.ignore-parse-errors' = 'true');

CREATE TABLE default_orders WITH ('protobuf.read-default-values' = 'true') LIKE orders;
CREATE TABLE written_orders WITH ('topic' = '${env:TOPIC_PREFIX}written_orders', 'protobuf.write-null-string-literal' = 'nil') LIKE orders;
CREATE TABLE read_orders WITH ('connector' = 'filesystem', 'path' = 'output/read_orders', 'format' = 'json') LIKE orders (EXCLUDING OPTIONS);
CREATE TABLE filled_orders WITH ('connector' = 'filesystem', 'path' = 'output/filled_orders', 'format' = 'json') LIKE orders (EXCLUDING OPTIONS);
INSERT INTO read_orders SELECT * FROM orders;
INSERT INTO filled_orders SELECT * FROM default_orders;
INSERT INTO written_orders SELECT * FROM orders;

CREATE TABLE default_legacy WITH ('protobuf.read-default-values' = 'true') LIKE legacy;
CREATE TABLE written_legacy WITH ('topic' = '${env:TOPIC_PREFIX}written_legacy', 'protobuf.write-null-string-literal' = 'nil') LIKE legacy;
CREATE TABLE read_legacy WITH ('connector' = 'filesystem', 'path' = 'output/read_legacy', 'format' = 'json') LIKE legacy (EXCLUDING OPTIONS);
CREATE TABLE filled_legacy WITH ('connector' = 'filesystem', 'path' = 'output/filled_legacy', 'format' = 'json') LIKE legacy (EXCLUDING OPTIONS);
INSERT INTO read_legacy SELECT * FROM legacy;
INSERT INTO filled_legacy SELECT * FROM default_legacy;
INSERT INTO written_legacy SELECT * FROM legacy;

INSERT INTO written_orders (id, status, code, tags, counts)
SELECT id, note, main.sizes[1], ARRAY[main.name, items[1].part.name], MAP['k', NULLIF(balance, 0)] FROM orders;
