-- Vireo Exchange's 40 standing queries.
SET 'table.local-time-zone' = 'UTC';

CREATE TABLE bid (
  bid_id BIGINT,
  item_id BIGINT,
  bidder_id BIGINT,
  campaign_id INT,
  user_id STRING,
  channel STRING,
  country STRING,
  device STRING,
  price DECIMAL(12, 4),
  fraud_score DOUBLE,
  is_win BOOLEAN,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '8', 'duration' = '90 s', 'start-time' = '2025-01-01 11:59:00');

CREATE VIEW win AS SELECT * FROM bid WHERE is_win;

CREATE VIEW bidder_10s AS
SELECT window_time AS event_time, bidder_id, COUNT(*) AS bid_count
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, window_time, bidder_id;

CREATE TABLE bidder_count_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_count_10s', 'format' = 'json');
CREATE TABLE bidder_count_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, win_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_count_1m', 'format' = 'json');
CREATE TABLE bidder_count_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, win_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_count_1h', 'format' = 'json');
CREATE TABLE bidder_invoice_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, win_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_invoice_1m', 'format' = 'json');
CREATE TABLE bidder_invoice_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, win_count BIGINT, spend DECIMAL(38, 4), min_price DECIMAL(12, 4), max_price DECIMAL(12, 4), avg_price DECIMAL(38, 6))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_invoice_1h', 'format' = 'json');
CREATE TABLE bidder_fraud_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, total_score DOUBLE, avg_score DOUBLE, max_score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_fraud_1m', 'format' = 'json');
CREATE TABLE bidder_channel_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, channel STRING, bid_count BIGINT, avg_price DECIMAL(38, 6))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_channel_1m', 'format' = 'json');
CREATE TABLE bidder_video_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, max_price DECIMAL(12, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_video_30s', 'format' = 'json');
CREATE TABLE bidder_won_items_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, item_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_won_items_1m', 'format' = 'json');
CREATE TABLE bidder_suspect_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, user_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_suspect_30s', 'format' = 'json');
CREATE TABLE bidder_rate_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_rate_10s', 'format' = 'json');
CREATE TABLE bidder_rate_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_rate_30s', 'format' = 'json');
CREATE TABLE bidder_rate_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_rate_1m', 'format' = 'json');
CREATE TABLE bidder_volume_5m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, total_price DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_volume_5m', 'format' = 'json');
CREATE TABLE bidder_rate_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_rate_1h', 'format' = 'json');
CREATE TABLE bidder_fraud_hold_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, total_score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_fraud_hold_1m', 'format' = 'json');
CREATE TABLE bidder_win_rate_2m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, win_rate DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_win_rate_2m', 'format' = 'json');
CREATE TABLE bidder_us_mobile_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, max_price DECIMAL(12, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_us_mobile_30s', 'format' = 'json');
CREATE TABLE campaign_pacing_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), campaign_id INT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/campaign_pacing_1m', 'format' = 'json');
CREATE TABLE bidder_pacing_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, win_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_pacing_1h', 'format' = 'json');
CREATE TABLE hot_items_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, bid_count BIGINT, row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_1h', 'format' = 'json');
CREATE TABLE hot_items_spend_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, spend DECIMAL(38, 4), row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_spend_1h', 'format' = 'json');
CREATE TABLE hot_items_channel_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, channel STRING, bid_count BIGINT, row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_channel_1h', 'format' = 'json');
CREATE TABLE hot_items_price_1h (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, max_price DECIMAL(12, 4), row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_price_1h', 'format' = 'json');
CREATE TABLE hot_items_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, bid_count BIGINT, row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_1m', 'format' = 'json');
CREATE TABLE hot_items_sliding_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, bid_count BIGINT, row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hot_items_sliding_1m', 'format' = 'json');
CREATE TABLE top_bids_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), country STRING, bid_id BIGINT, price DECIMAL(12, 4), row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/top_bids_10s', 'format' = 'json');
CREATE TABLE user_session_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/user_session_10s', 'format' = 'json');
CREATE TABLE user_session_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT, win_count BIGINT, total_price DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/user_session_30s', 'format' = 'json');
CREATE TABLE user_session_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT, min_price DECIMAL(12, 4), max_price DECIMAL(12, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/user_session_1m', 'format' = 'json');
CREATE TABLE user_fraud_session_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT, total_score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/user_fraud_session_10s', 'format' = 'json');
CREATE TABLE user_burst_session_5s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/user_burst_session_5s', 'format' = 'json');
CREATE TABLE user_win_session_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), user_id STRING, win_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/user_win_session_30s', 'format' = 'json');
CREATE TABLE campaign_invoice_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), campaign_id INT, win_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/campaign_invoice_10s', 'format' = 'json');
CREATE TABLE item_last_win_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), item_id BIGINT, bid_id BIGINT, price DECIMAL(12, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/item_last_win_1m', 'format' = 'json');
CREATE TABLE bidder_conversion_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_conversion_30s', 'format' = 'json');
CREATE TABLE campaign_exposure_30s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), campaign_id INT, bid_count BIGINT, spend DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/campaign_exposure_30s', 'format' = 'json');
CREATE TABLE market_10s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), country STRING, device STRING, bid_count BIGINT, win_count BIGINT, avg_price DECIMAL(38, 6))
WITH ('connector' = 'filesystem', 'path' = 'output/market_10s', 'format' = 'json');
CREATE TABLE exchange_1s (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bid_count BIGINT, total_price DECIMAL(38, 4), avg_score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/exchange_1s', 'format' = 'json');
CREATE TABLE bidder_peak_1m (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, peak_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/bidder_peak_1m', 'format' = 'json');

EXECUTE STATEMENT SET BEGIN

-- Tumbling windows per bidder.

INSERT INTO bidder_count_10s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_count_1m
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, COUNT(*) FILTER (WHERE is_win) AS win_count
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_count_1h
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, COUNT(*) FILTER (WHERE is_win) AS win_count
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_invoice_1m
SELECT window_start, window_end, bidder_id, COUNT(*) AS win_count, SUM(price) AS spend
FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_invoice_1h
SELECT window_start, window_end, bidder_id, COUNT(*) AS win_count, SUM(price) AS spend, MIN(price) AS min_price, MAX(price) AS max_price, AVG(price) AS avg_price
FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_fraud_1m
SELECT window_start, window_end, bidder_id, SUM(fraud_score) AS total_score, AVG(fraud_score) AS avg_score, MAX(fraud_score) AS max_score
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_channel_1m
SELECT window_start, window_end, bidder_id, channel, COUNT(*) AS bid_count, AVG(price) AS avg_price
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id, channel;

INSERT INTO bidder_video_30s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, MAX(price) AS max_price
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
WHERE channel IN ('video', 'ctv')
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_won_items_1m
SELECT window_start, window_end, bidder_id, COUNT(DISTINCT item_id) AS item_count
FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_suspect_30s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, COUNT(DISTINCT user_id) AS user_count
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
WHERE fraud_score > 0.95
GROUP BY window_start, window_end, bidder_id
HAVING COUNT(*) >= 5;

-- Sliding and cumulative windows.

INSERT INTO bidder_rate_10s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
GROUP BY window_start, window_end, bidder_id
HAVING COUNT(*) > 1000;

INSERT INTO bidder_rate_30s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '5' SECOND, INTERVAL '30' SECOND))
GROUP BY window_start, window_end, bidder_id
HAVING COUNT(*) > 2000;

INSERT INTO bidder_rate_1m
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_volume_5m
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, SUM(price) AS total_price
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '5' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_rate_1h
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '15' MINUTE, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_fraud_hold_1m
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, SUM(fraud_score) AS total_score
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id
HAVING SUM(fraud_score) > 0.5 * COUNT(*) AND COUNT(*) >= 20;

INSERT INTO bidder_win_rate_2m
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, CAST(COUNT(*) FILTER (WHERE is_win) AS DOUBLE) / COUNT(*) AS win_rate
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '30' SECOND, INTERVAL '2' MINUTE))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO bidder_us_mobile_30s
SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count, MAX(price) AS max_price
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '30' SECOND))
WHERE country = 'US' AND device = 'mobile'
GROUP BY window_start, window_end, bidder_id;

INSERT INTO campaign_pacing_1m
SELECT window_start, window_end, campaign_id, SUM(price) AS spend
FROM TABLE(CUMULATE(TABLE win, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, campaign_id;

INSERT INTO bidder_pacing_1h
SELECT window_start, window_end, bidder_id, COUNT(*) AS win_count, SUM(price) AS spend
FROM TABLE(CUMULATE(TABLE win, DESCRIPTOR(event_time), INTERVAL '15' MINUTE, INTERVAL '1' HOUR))
GROUP BY window_start, window_end, bidder_id;

-- Hottest items.

INSERT INTO hot_items_1h
SELECT window_start, window_end, item_id, bid_count, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY bid_count DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, COUNT(*) AS bid_count
    FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
    GROUP BY window_start, window_end, item_id))
WHERE row_num <= 100;

INSERT INTO hot_items_spend_1h
SELECT window_start, window_end, item_id, spend, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY spend DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, SUM(price) AS spend
    FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
    GROUP BY window_start, window_end, item_id))
WHERE row_num <= 100;

INSERT INTO hot_items_channel_1h
SELECT window_start, window_end, item_id, channel, bid_count, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, channel ORDER BY bid_count DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, channel, COUNT(*) AS bid_count
    FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
    GROUP BY window_start, window_end, item_id, channel))
WHERE row_num <= 10;

INSERT INTO hot_items_price_1h
SELECT window_start, window_end, item_id, max_price, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY max_price DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, MAX(price) AS max_price
    FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
    GROUP BY window_start, window_end, item_id))
WHERE row_num <= 100;

INSERT INTO hot_items_1m
SELECT window_start, window_end, item_id, bid_count, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY bid_count DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, COUNT(*) AS bid_count
    FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
    GROUP BY window_start, window_end, item_id))
WHERE row_num <= 10;

INSERT INTO hot_items_sliding_1m
SELECT window_start, window_end, item_id, bid_count, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY bid_count DESC, item_id) AS row_num
  FROM (
    SELECT window_start, window_end, item_id, COUNT(*) AS bid_count
    FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
    GROUP BY window_start, window_end, item_id))
WHERE row_num <= 10;

INSERT INTO top_bids_10s
SELECT window_start, window_end, country, bid_id, price, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, country ORDER BY price DESC, bid_id) AS row_num
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND)))
WHERE row_num <= 3;

-- Sessions per user.

INSERT INTO user_session_10s
SELECT window_start, window_end, user_id, COUNT(*) AS bid_count
FROM TABLE(SESSION(TABLE bid PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, user_id;

INSERT INTO user_session_30s
SELECT window_start, window_end, user_id, COUNT(*) AS bid_count, COUNT(*) FILTER (WHERE is_win) AS win_count, SUM(price) AS total_price
FROM TABLE(SESSION(TABLE bid PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
GROUP BY window_start, window_end, user_id;

INSERT INTO user_session_1m
SELECT window_start, window_end, user_id, COUNT(*) AS bid_count, MIN(price) AS min_price, MAX(price) AS max_price
FROM TABLE(SESSION(TABLE bid PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, user_id;

INSERT INTO user_fraud_session_10s
SELECT window_start, window_end, user_id, COUNT(*) AS bid_count, SUM(fraud_score) AS total_score
FROM TABLE(SESSION(TABLE bid PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, user_id
HAVING SUM(fraud_score) > 40;

INSERT INTO user_burst_session_5s
SELECT window_start, window_end, user_id, COUNT(*) AS bid_count
FROM TABLE(SESSION(TABLE bid PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '5' SECOND))
GROUP BY window_start, window_end, user_id
HAVING COUNT(*) > 500;

INSERT INTO user_win_session_30s
SELECT window_start, window_end, user_id, COUNT(*) AS win_count, SUM(price) AS spend
FROM TABLE(SESSION(TABLE win PARTITION BY user_id, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
GROUP BY window_start, window_end, user_id;

-- Deduplication.

INSERT INTO campaign_invoice_10s
SELECT window_start, window_end, campaign_id, COUNT(*) AS win_count, SUM(price) AS spend
FROM (
  SELECT * FROM (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, bid_id ORDER BY event_time) AS row_num
    FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '10' SECOND)))
  WHERE row_num = 1)
GROUP BY window_start, window_end, campaign_id;

INSERT INTO item_last_win_1m
SELECT window_start, window_end, item_id, bid_id, price FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, item_id ORDER BY event_time DESC) AS row_num
  FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' MINUTE)))
WHERE row_num = 1;

-- Window joins.

INSERT INTO bidder_conversion_30s
SELECT l.window_start, l.window_end, l.bidder_id, l.bid_count, r.spend
FROM (
  SELECT window_start, window_end, bidder_id, COUNT(*) AS bid_count
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
  GROUP BY window_start, window_end, bidder_id) AS l
JOIN (
  SELECT window_start, window_end, bidder_id, SUM(price) AS spend
  FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
  GROUP BY window_start, window_end, bidder_id) AS r
ON l.window_start = r.window_start AND l.window_end = r.window_end AND l.bidder_id = r.bidder_id;

INSERT INTO campaign_exposure_30s
SELECT l.window_start, l.window_end, l.campaign_id, l.bid_count, r.spend
FROM (
  SELECT window_start, window_end, campaign_id, COUNT(*) AS bid_count
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
  WHERE fraud_score > 0.9
  GROUP BY window_start, window_end, campaign_id) AS l
LEFT JOIN (
  SELECT window_start, window_end, campaign_id, SUM(price) AS spend
  FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
  GROUP BY window_start, window_end, campaign_id) AS r
ON l.window_start = r.window_start AND l.window_end = r.window_end AND l.campaign_id = r.campaign_id;

-- Exchange totals and a cascaded window.

INSERT INTO market_10s
SELECT window_start, window_end, country, device, COUNT(*) AS bid_count, COUNT(*) FILTER (WHERE is_win) AS win_count, AVG(price) AS avg_price
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, country, device;

INSERT INTO exchange_1s
SELECT window_start, window_end, COUNT(*) AS bid_count, SUM(price) AS total_price, AVG(fraud_score) AS avg_score
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end;

INSERT INTO bidder_peak_1m
SELECT window_start, window_end, bidder_id, MAX(bid_count) AS peak_count
FROM TABLE(TUMBLE(TABLE bidder_10s, DESCRIPTOR(event_time), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, bidder_id;

END;
