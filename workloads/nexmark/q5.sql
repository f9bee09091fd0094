-- Hot items: the auctions with the most bids in each sliding window.
CREATE VIEW auction_bids AS
SELECT window_start, window_end, auction, COUNT(*) AS bid_count
FROM TABLE(HOP(TABLE bids, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
GROUP BY window_start, window_end, auction;

CREATE TABLE q5 (auction BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/q5', 'format' = 'json');

INSERT INTO q5
SELECT a.auction, a.bid_count
FROM auction_bids a
JOIN (SELECT window_start, window_end, MAX(bid_count) AS max_count FROM auction_bids GROUP BY window_start, window_end) m
ON a.window_start = m.window_start AND a.window_end = m.window_end AND a.bid_count >= m.max_count;
