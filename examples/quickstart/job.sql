-- Spend per bidder and minute. Run it in this directory: lockstep run job.sql
CREATE TABLE bid (
  bidder STRING,
  price DECIMAL(10, 2),
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '5' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');

CREATE TABLE spend (window_start TIMESTAMP(3), bidder STRING, bid_count BIGINT, total DECIMAL(38, 2))
WITH ('connector' = 'print');

INSERT INTO spend
SELECT window_start, bidder, COUNT(*), SUM(price)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder;
