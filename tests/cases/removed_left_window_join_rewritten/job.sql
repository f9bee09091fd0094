-- A condition on the right input keeps the join in Flink's plan, which drops the late bid 3.
CREATE TABLE bids (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/bids', 'format' = 'json');
CREATE TABLE wins (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/wins', 'format' = 'json');
CREATE VIEW windowed_bids AS SELECT * FROM TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '10' SECOND);
CREATE VIEW win_counts AS SELECT k, window_start, window_end, COUNT(*) AS win_count
FROM TUMBLE(TABLE wins, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY k, window_start, window_end;
CREATE TABLE results (id INT, n BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results
SELECT b.id, b.k FROM windowed_bids b LEFT JOIN win_counts w
ON b.k = w.k AND b.window_start = w.window_start AND b.window_end = w.window_end
WHERE w.k IS NULL OR w.k = b.k;
