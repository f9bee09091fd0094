-- Updating queries over a table without a watermark.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3)
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE totals (
  auction INT, value_1 DOUBLE, value_2 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='totals');
INSERT INTO totals
SELECT auction, SUM(score), LAST_VALUE(id) FROM bid GROUP BY auction;

CREATE TABLE latest (
  auction INT, value_1 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='latest');
INSERT INTO latest
SELECT auction, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY ts DESC) AS rn FROM bid) WHERE rn = 1;
