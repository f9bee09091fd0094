-- Highest bid: the bids with the highest price of each window.
CREATE TABLE q7 (auction BIGINT, bidder BIGINT, price BIGINT, bid_time TIMESTAMP(3), extra STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/q7', 'format' = 'json');

INSERT INTO q7
SELECT b.auction, b.bidder, b.price, CAST(b.event_time AS TIMESTAMP(3)), b.extra
FROM bids b
JOIN (
  SELECT window_time, MAX(price) AS max_price
  FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, window_time) m
ON b.price = m.max_price AND b.event_time BETWEEN m.window_time - INTERVAL '10' SECOND AND m.window_time;
