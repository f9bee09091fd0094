-- A window join and a Top-N take sessions with equal ends and different starts for one window.
CREATE TABLE events (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');
CREATE VIEW later_events AS SELECT * FROM events WHERE id > 1;
CREATE VIEW sessions AS SELECT k, MAX(id) AS id, window_start, window_end
FROM TABLE(SESSION(TABLE events PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end;
CREATE VIEW later_sessions AS SELECT k, MAX(id) AS id, window_start, window_end
FROM TABLE(SESSION(TABLE later_events PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end;
CREATE TABLE joined (left_id INT, right_id INT) WITH ('connector'='filesystem', 'path'='output/joined', 'format'='json');
INSERT INTO joined SELECT l.id, r.id FROM sessions l LEFT JOIN later_sessions r
ON l.window_start = r.window_start AND l.window_end = r.window_end AND l.k = r.k;
CREATE TABLE ranked (id INT) WITH ('connector'='filesystem', 'path'='output/ranked', 'format'='json');
INSERT INTO ranked SELECT id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY id) AS row_index FROM sessions) WHERE row_index = 1;
