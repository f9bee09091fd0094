-- A cast in the first input of a UNION ALL ends its time attribute, so this is a regular join.
CREATE TABLE bids (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/bids', 'format' = 'json');
CREATE TABLE history (id INT, k INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'input/history', 'format' = 'json');
CREATE TABLE wins (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/wins', 'format' = 'json');
CREATE TABLE results (bid_id INT, win_id INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results
SELECT b.id, w.id FROM (SELECT id, k, CAST(ts AS TIMESTAMP(3)) AS ts FROM bids UNION ALL SELECT * FROM history) b
JOIN wins w ON b.k = w.k AND w.ts BETWEEN b.ts AND b.ts + INTERVAL '2' SECOND;
