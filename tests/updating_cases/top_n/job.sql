-- Top-N without a window: ties, NULL, ranges of ranks and several sort columns.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE top_prices (
  auction INT, rn BIGINT, value_1 BIGINT, value_2 BIGINT,
  PRIMARY KEY (auction, rn) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='top_prices');
INSERT INTO top_prices
SELECT auction, rn, id, price FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS rn FROM bid) WHERE rn <= 10;

CREATE TABLE cheapest (
  auction INT, value_1 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='cheapest');
INSERT INTO cheapest
SELECT auction, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price NULLS LAST) AS rn FROM bid) WHERE rn = 1;

CREATE TABLE runner_up (
  auction INT, rn BIGINT, value_1 BIGINT,
  PRIMARY KEY (auction, rn) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='runner_up');
INSERT INTO runner_up
SELECT auction, rn, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY cost DESC) AS rn FROM bid) WHERE rn = 2;

CREATE TABLE middle (
  channel STRING, rn BIGINT, value_1 BIGINT
) WITH ('connector'='print', 'print-identifier'='middle');
INSERT INTO middle
SELECT channel, rn, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY channel ORDER BY price, score DESC) AS rn FROM bid) WHERE rn BETWEEN 3 AND 6;

CREATE TABLE newest (
  auction INT, rn BIGINT, value_1 BIGINT,
  PRIMARY KEY (auction, rn) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='newest');
INSERT INTO newest
SELECT auction, rn, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY ts DESC) AS rn FROM bid) WHERE rn < 4;

CREATE TABLE overall (
  rn BIGINT, value_1 BIGINT, value_2 STRING,
  PRIMARY KEY (rn) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='overall');
INSERT INTO overall
SELECT rn, id, channel FROM (
  SELECT *, ROW_NUMBER() OVER (ORDER BY channel DESC, price + bidder DESC NULLS FIRST) AS rn FROM bid) WHERE rn <= 40;
