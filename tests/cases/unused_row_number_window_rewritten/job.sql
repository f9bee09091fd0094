-- Flink removes a ROW_NUMBER that the next select list omits, so the late bid 3 counts.
CREATE TABLE bids (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/bids', 'format' = 'json');
CREATE VIEW numbered_bids AS SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) AS row_num FROM bids;
CREATE TABLE results (window_end TIMESTAMP(3), bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results
SELECT window_end, COUNT(*) FROM TUMBLE((SELECT ts FROM numbered_bids), DESCRIPTOR(ts), INTERVAL '1' MINUTE)
GROUP BY window_start, window_end;
