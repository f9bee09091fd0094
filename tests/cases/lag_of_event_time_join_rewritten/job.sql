-- A cast makes LAG of an event time a plain timestamp, so this is a regular join.
CREATE TABLE bids (id INT, k INT, ts TIMESTAMP(3), plain_ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/bids', 'format' = 'json');
CREATE TABLE wins (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/wins', 'format' = 'json');
CREATE VIEW gaps AS SELECT id, k, ts, CAST(LAG(ts) OVER (PARTITION BY k ORDER BY ts) AS TIMESTAMP(3)) AS previous_ts FROM bids;
CREATE TABLE results (bid_id INT, win_id INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results
SELECT g.id, w.id FROM gaps g JOIN wins w
ON g.k = w.k AND w.ts BETWEEN g.previous_ts AND g.previous_ts + INTERVAL '2' SECOND;
