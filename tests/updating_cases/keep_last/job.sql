-- Keep-last deduplication: the later row wins a tie, and no row is late.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE latest (
  bidder BIGINT, auction INT, value_1 BIGINT, value_2 STRING, value_3 TIMESTAMP(3)
) WITH ('connector'='print', 'print-identifier'='latest');
INSERT INTO latest
SELECT bidder, auction, id, channel, CAST(ts AS TIMESTAMP(3)) FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder, auction ORDER BY ts DESC) AS rn FROM bid) WHERE rn <= 1;

CREATE TABLE computed_key (
  second_text STRING, value_1 BIGINT, value_2 BIGINT,
  PRIMARY KEY (second_text) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='computed_key');
INSERT INTO computed_key
SELECT DATE_FORMAT(ts, 'mm:ss'), id, rn FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY DATE_FORMAT(ts, 'mm:ss') ORDER BY ts DESC) AS rn FROM bid) WHERE rn = 1;

CREATE TABLE overall (
  name STRING, value_1 BIGINT,
  PRIMARY KEY (name) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='overall');
INSERT INTO overall
SELECT 'all', id FROM (
  SELECT *, ROW_NUMBER() OVER (ORDER BY ts DESC) AS rn FROM bid) WHERE rn = 1;
