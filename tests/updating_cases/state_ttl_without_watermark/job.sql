-- In append order, a state TTL needs no watermark.
SET 'table.exec.state.ttl' = '9 s';
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3), append_time BIGINT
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
