CREATE VIEW clicked_bids AS
SELECT b.campaign_id, c.bid_id AS clicked_id, b.event_time
FROM first_bids b LEFT JOIN clicks c
ON b.bid_id = c.bid_id AND c.event_time BETWEEN b.event_time AND b.event_time + INTERVAL '30' MINUTE;

CREATE TABLE click_rates (window_end TIMESTAMP(3), campaign_id INT, bid_count BIGINT, click_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/click_rates', 'format' = 'json');

INSERT INTO click_rates
SELECT window_end, campaign_id, COUNT(*), COUNT(clicked_id)
FROM TABLE(TUMBLE(TABLE clicked_bids, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, campaign_id;

CREATE TABLE daily_reach (window_end TIMESTAMP(3), campaign_id INT, user_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/daily_reach', 'format' = 'json');

INSERT INTO daily_reach
SELECT window_end, campaign_id, COUNT(DISTINCT user_id)
FROM TABLE(CUMULATE(TABLE bids, DESCRIPTOR(event_time), INTERVAL '1' HOUR, INTERVAL '1' DAY))
GROUP BY window_start, window_end, campaign_id;
