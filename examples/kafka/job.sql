-- Counts bids and spend per channel in 5-second windows, from one Kafka topic to another, exactly once.
CREATE TABLE bid (
  channel STRING,
  price DECIMAL(12, 4),
  is_win BOOLEAN,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH (
  'connector' = 'kafka',
  'topic' = 'bid',
  'properties.bootstrap.servers' = 'localhost:9092',
  'scan.startup.mode' = 'earliest-offset',
  'scan.watermark.idle-timeout' = '2 s',
  'format' = 'json'
);

CREATE TABLE channel_spend (window_end TIMESTAMP(3), channel STRING, bid_count BIGINT, spend DECIMAL(38, 4))
WITH (
  'connector' = 'kafka',
  'topic' = 'channel-spend',
  'properties.bootstrap.servers' = 'localhost:9092',
  'key.format' = 'json',
  'key.fields' = 'channel',
  'value.format' = 'json'
);

INSERT INTO channel_spend
SELECT window_end, channel, COUNT(*), SUM(price) FILTER (WHERE is_win)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '5' SECOND))
GROUP BY window_start, window_end, channel;
