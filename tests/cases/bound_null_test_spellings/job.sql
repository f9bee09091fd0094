-- Flink decides these conditions on a window bound, so WHERE n = 2 runs before the sessions are formed.
CREATE TABLE a (k INT, n INT, y INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
  WITH ('connector'='filesystem', 'path'='input/a', 'format'='json');
CREATE VIEW sessions AS SELECT * FROM TABLE(SESSION(TABLE a PARTITION BY k, DESCRIPTOR(ts), INTERVAL '3' SECOND));

CREATE TABLE negated (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/negated', 'format'='json');
INSERT INTO negated SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND NOT (window_start IS NULL) GROUP BY k, window_start, window_end;

CREATE TABLE converted (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/converted', 'format'='json');
INSERT INTO converted SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND CAST(window_time AS STRING) IS NOT NULL GROUP BY k, window_start, window_end;

CREATE TABLE computed (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/computed', 'format'='json');
INSERT INTO computed SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND HOUR(window_end + INTERVAL '1' SECOND) IS NOT NULL GROUP BY k, window_start, window_end;

CREATE TABLE coalesced (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/coalesced', 'format'='json');
INSERT INTO coalesced SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND COALESCE(ts, window_start) IS NOT NULL GROUP BY k, window_start, window_end;

CREATE TABLE alternative (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/alternative', 'format'='json');
INSERT INTO alternative SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND (window_start IS NULL OR y > 0) GROUP BY k, window_start, window_end;

CREATE TABLE branch (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/branch', 'format'='json');
INSERT INTO branch SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND CASE WHEN window_start IS NULL THEN 0 ELSE y END > 0 GROUP BY k, window_start, window_end;

CREATE TABLE distinct_from (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/distinct_from', 'format'='json');
INSERT INTO distinct_from SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND window_end IS DISTINCT FROM CAST(NULL AS TIMESTAMP(3)) GROUP BY k, window_start, window_end;

CREATE TABLE other_column (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/other_column', 'format'='json');
INSERT INTO other_column SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND (y IS NOT NULL OR window_start < ts) GROUP BY k, window_start, window_end;

-- DATE_FORMAT has a nullable type, so this test remains.
CREATE TABLE nullable_call (k INT, row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/nullable_call', 'format'='json');
INSERT INTO nullable_call SELECT k, COUNT(*) FROM sessions
  WHERE n = 2 AND DATE_FORMAT(window_start, 'yyyy') IS NOT NULL GROUP BY k, window_start, window_end;

CREATE TABLE grouped (k INT, all_y STRING)
  WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');
INSERT INTO grouped SELECT k, LISTAGG(CAST(y AS STRING))
  FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND))
  GROUP BY k, window_start, window_end, window_end IS NULL;
