CREATE VIEW won_bids AS
SELECT b.campaign_id, w.price, w.currency, b.event_time
FROM first_bids b JOIN wins w
ON b.bid_id = w.bid_id AND w.event_time BETWEEN b.event_time AND b.event_time + INTERVAL '30' MINUTE;

CREATE VIEW charges AS
SELECT c.advertiser_id, CAST(b.price * r.rate * (1 + c.fee) AS DECIMAL(18, 6)) AS dollars, b.event_time
FROM won_bids b
JOIN rates FOR SYSTEM_TIME AS OF b.event_time AS r ON b.currency = r.currency
JOIN campaigns FOR SYSTEM_TIME AS OF b.event_time AS c ON b.campaign_id = c.campaign_id;

CREATE TABLE invoices (window_end TIMESTAMP(3), advertiser_id INT, win_count BIGINT, dollars DECIMAL(38, 6))
WITH ('connector' = 'filesystem', 'path' = 'output/invoices', 'format' = 'json');

INSERT INTO invoices
SELECT window_end, advertiser_id, COUNT(*), SUM(dollars)
FROM TABLE(TUMBLE(TABLE charges, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
GROUP BY window_start, window_end, advertiser_id;
