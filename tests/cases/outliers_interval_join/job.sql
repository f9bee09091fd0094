-- Timestamp jumps and outliers in a table that feeds an interval join, which acts on every change of the watermark.
CREATE TABLE a (id BIGINT, kind INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'csv');
CREATE TABLE b (id BIGINT, kind INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/b', 'format' = 'csv');
CREATE TABLE pairs (left_id BIGINT, right_id BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/pairs', 'format' = 'csv');
INSERT INTO pairs
SELECT l.id, r.id FROM a l FULL JOIN b r
  ON l.kind = r.kind AND l.ts BETWEEN r.ts - INTERVAL '3' SECOND AND r.ts + INTERVAL '1' SECOND;
