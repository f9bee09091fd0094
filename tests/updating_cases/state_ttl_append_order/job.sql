-- GROUP BY, DISTINCT and keep-last deduplication forget their state by the ticks of append order.
SET 'table.exec.state.ttl' = '9 s';
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3), append_time BIGINT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE totals (
  auction INT, value_1 BIGINT, value_2 BIGINT, value_3 BIGINT, value_4 DOUBLE,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='totals');
INSERT INTO totals
SELECT auction, COUNT(*), COUNT(DISTINCT bidder), SUM(DISTINCT price) FILTER (WHERE score > 0), SUM(score)
FROM bid GROUP BY auction;

CREATE TABLE bidders (
  bidder BIGINT, value_1 BIGINT, value_2 BIGINT
) WITH ('connector'='print', 'print-identifier'='bidders');
INSERT INTO bidders
SELECT bidder, COUNT(*), FIRST_VALUE(id) FROM bid GROUP BY bidder;

CREATE TABLE early_bids (
  auction INT, value_1 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='early_bids');
INSERT INTO early_bids
SELECT auction, COUNT(*) FROM bid WHERE MOD(id, 1000) < 8 GROUP BY auction;

CREATE TABLE hinted (
  bidder BIGINT, value_1 BIGINT
) WITH ('connector'='print', 'print-identifier'='hinted');
INSERT INTO hinted
SELECT /*+ STATE_TTL('bid' = '30 s') */ bidder, COUNT(*) FROM bid GROUP BY bidder;

CREATE TABLE latest (
  remainder_key BIGINT, value_1 BIGINT,
  PRIMARY KEY (remainder_key) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='latest');
INSERT INTO latest
SELECT MOD(id, 110), id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY MOD(id, 110) ORDER BY ts DESC) AS rn FROM bid) WHERE rn = 1;
