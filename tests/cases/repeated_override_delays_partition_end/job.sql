-- An override that raises nothing is still a step. It keeps t2 open until the first session has fired.
CREATE TABLE t1 (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/t1', 'format' = 'json');
CREATE TABLE t2 (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/t2', 'format' = 'json');
CREATE TABLE sessions (window_end TIMESTAMP(3), row_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/sessions', 'format' = 'json');

CREATE VIEW pairs AS
SELECT l.id, l.ts FROM t1 l LEFT JOIN t2 r
  ON l.id = r.id AND l.ts BETWEEN r.ts - INTERVAL '1' SECOND AND r.ts + INTERVAL '1' SECOND;

INSERT INTO sessions
SELECT window_end, COUNT(*) FROM TABLE(SESSION(TABLE pairs, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end;
