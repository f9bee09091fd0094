-- Ten minutes of generated bids, in real time: lockstep run examples/live/job.sql
SET 'execution.checkpointing.interval' = '1 s';

CREATE TABLE bid (
  channel STRING,
  price DECIMAL(12, 4),
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '0.002', 'partitions' = '8', 'duration' = '600 s',
        'real-time' = 'true', 'start-time' = 'now');

CREATE TABLE channel_spend (window_end TIMESTAMP(3), channel STRING, bid_count BIGINT, total DECIMAL(38, 4))
WITH ('connector' = 'print');

INSERT INTO channel_spend
SELECT window_end, channel, COUNT(*), SUM(price)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '5' SECOND))
GROUP BY window_start, window_end, channel;
