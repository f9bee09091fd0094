-- Enough partitions for any shares.
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '256', 'duration' = '5 s');

CREATE TABLE results (window_start TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');

INSERT INTO results
SELECT window_start, bidder_id, COUNT(*)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;
