-- Updating queries over window results and over a keep-first deduplication.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE window_totals (
  auction INT, value_1 BIGINT, value_2 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='window_totals');
INSERT INTO window_totals
SELECT auction, SUM(n), COUNT(DISTINCT n) FROM (SELECT auction, window_start, window_end, window_time, COUNT(*) AS n, SUM(score) AS s
  FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY auction, window_start, window_end, window_time) GROUP BY auction;

CREATE TABLE window_scores (
  auction INT, value_1 DOUBLE, value_2 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='window_scores');
INSERT INTO window_scores
SELECT auction, SUM(s), LAST_VALUE(n) FROM (SELECT auction, window_start, window_end, window_time, COUNT(*) AS n, SUM(score) AS s
  FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY auction, window_start, window_end, window_time) GROUP BY auction;

CREATE TABLE busiest_windows (
  auction INT, rn BIGINT, value_1 TIMESTAMP(3), value_2 BIGINT,
  PRIMARY KEY (auction, rn) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='busiest_windows');
INSERT INTO busiest_windows
SELECT auction, rn, window_end, n FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY n DESC) AS rn FROM (SELECT auction, window_start, window_end, window_time, COUNT(*) AS n, SUM(score) AS s
  FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY auction, window_start, window_end, window_time)) WHERE rn <= 3;

CREATE TABLE first_bids (
  auction INT, value_1 BIGINT,
  PRIMARY KEY (auction) NOT ENFORCED
) WITH ('connector'='print', 'print-identifier'='first_bids');
INSERT INTO first_bids
SELECT auction, COUNT(*) FROM (SELECT auction FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder ORDER BY ts) AS rn FROM bid) WHERE rn = 1) GROUP BY auction;
