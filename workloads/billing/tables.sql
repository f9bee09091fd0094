CREATE TABLE bids (
  bid_id STRING, campaign_id INT, user_id BIGINT, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/bids', 'format' = 'json');

CREATE TABLE wins (
  bid_id STRING, price DECIMAL(12, 4), currency STRING, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/wins', 'format' = 'json');

CREATE TABLE clicks (
  bid_id STRING, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/clicks', 'format' = 'json');

CREATE TABLE rates (
  currency STRING, rate DECIMAL(10, 6), event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND, PRIMARY KEY (currency) NOT ENFORCED
) WITH ('connector' = 'filesystem', 'path' = 'input/rates', 'format' = 'json');

CREATE TABLE campaigns (
  campaign_id INT, advertiser_id INT, fee DECIMAL(5, 4), event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND, PRIMARY KEY (campaign_id) NOT ENFORCED
) WITH ('connector' = 'filesystem', 'path' = 'input/campaigns', 'format' = 'json');

-- A retry within an hour is not billed again.
CREATE VIEW first_bids AS
SELECT bid_id, campaign_id, user_id, event_time
FROM (SELECT /*+ STATE_TTL('bids' = '1 h') */ *, ROW_NUMBER() OVER (PARTITION BY bid_id ORDER BY event_time) AS row_num FROM bids)
WHERE row_num = 1;
