-- GROUP BY without a window: DISTINCT, FILTER, order-sensitive calls, NULL keys and late rows.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE distinct_counts (
  minute_text STRING, value_1 BIGINT, value_2 BIGINT, value_3 BIGINT, value_4 BIGINT, value_5 BIGINT, value_6 BIGINT,
  PRIMARY KEY (minute_text) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='distinct_counts');
INSERT INTO distinct_counts
SELECT DATE_FORMAT(ts, 'HH:mm'), COUNT(*), COUNT(*) FILTER (WHERE price < 10), COUNT(DISTINCT bidder),
  COUNT(DISTINCT bidder) FILTER (WHERE price < 10), COUNT(DISTINCT bidder) FILTER (WHERE price >= 25), COUNT(DISTINCT channel)
FROM bid GROUP BY DATE_FORMAT(ts, 'HH:mm');

CREATE TABLE totals (
  auction BIGINT, value_1 BIGINT, value_2 BIGINT, value_3 BIGINT, value_4 DOUBLE, value_5 DECIMAL(38,4), value_6 BIGINT, value_7 DOUBLE,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='totals');
INSERT INTO totals
SELECT auction, MIN(price), MAX(price), AVG(price), SUM(score), SUM(cost), SUM(DISTINCT price), STDDEV_POP(score)
FROM bid GROUP BY auction;

CREATE TABLE null_keys (
  channel STRING, parity BIGINT, value_1 BIGINT, value_2 BIGINT, value_3 STRING
) WITH ('connector'='print', 'print-identifier'='null_keys');
INSERT INTO null_keys
SELECT channel, MOD(price, 2), FIRST_VALUE(id), LAST_VALUE(bidder), LISTAGG(DISTINCT CAST(auction AS STRING))
FROM bid GROUP BY channel, MOD(price, 2);

CREATE TABLE overall (
  name STRING, value_1 BIGINT, value_2 STRING, value_3 DOUBLE,
  PRIMARY KEY (name) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='overall');
INSERT INTO overall
SELECT 'all', COUNT(DISTINCT bidder), MAX(channel), AVG(score) FROM bid;

CREATE TABLE frequent (
  bidder BIGINT, value_1 BIGINT,
  PRIMARY KEY (bidder) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='frequent');
INSERT INTO frequent
SELECT bidder, COUNT(*) FROM bid WHERE bidder IS NOT NULL GROUP BY bidder HAVING COUNT(*) > 5 AND MIN(price) < 4;

CREATE TABLE channels (
  channel STRING, value_1 INT
) WITH ('connector'='print', 'print-identifier'='channels');
INSERT INTO channels
SELECT DISTINCT channel, 1 FROM bid;

CREATE TABLE by_window_start (
  window_start TIMESTAMP(3), value_1 BIGINT,
  PRIMARY KEY (window_start) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='by_window_start');
INSERT INTO by_window_start
SELECT window_start, COUNT(*) FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY window_start;
