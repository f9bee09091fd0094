-- Flink removes an anti join whose condition contradicts an equality inside a CASE.
SET 'table.local-time-zone' = 'UTC';

CREATE TABLE t0 (
  id BIGINT,
  ts TIMESTAMP(3),
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(5, 0),
  c3 CHAR(5),
  twice AS c0 * 2,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/t0', 'format'='json');

CREATE TABLE t1 (
  id BIGINT,
  ts TIMESTAMP(3),
  k INT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(12, 2),
  twice AS c0 * 2,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/t1', 'format'='json');

CREATE TABLE versions (
  id BIGINT,
  ts TIMESTAMP(3),
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(12, 2),
  c3 ARRAY<INT>,
  twice AS c0 * 2,
  PRIMARY KEY (k) NOT ENFORCED,
  WATERMARK FOR ts AS ts - INTERVAL '5' SECOND
) WITH ('connector'='filesystem', 'path'='input/versions', 'format'='json');

CREATE TABLE sink27 (
  window_time TIMESTAMP(3)
) WITH ('connector'='filesystem', 'path'='output/sink27', 'format'='json');

INSERT INTO sink27
WITH v2 AS (SELECT id, k, tag, c2, twice, (SUBSTRING(c3, -2) > 'a') AS e1, ts FROM t0 WHERE ((twice BETWEEN -3 AND 20) OR (c2 IS NULL))),
v3 AS (SELECT * FROM v2 WHERE MOD(id, 6) = 0),
v4 AS (SELECT id, k, tag, c2, twice, e1, window_start, window_end, window_time FROM TABLE(HOP(TABLE v3, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND))),
v13 AS (SELECT l.k AS j5, l.tag AS j6, r.id AS j7, r.k AS j8, r.tag AS j9, r.c1 AS j10, r.c2 AS j11, r.c3 AS j12, l.ts FROM t1 l LEFT JOIN versions FOR SYSTEM_TIME AS OF l.ts AS r ON l.k = r.k AND ((r.k BETWEEN -3 AND 20))),
v14 AS (SELECT j5, j6, j7, j8, j9, j10, j11, j12, window_start, window_end, window_time FROM TABLE(HOP(TABLE v13, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND))),
v25 AS (SELECT * FROM v4 l WHERE NOT EXISTS (SELECT * FROM v14 r WHERE l.window_start = r.window_start AND l.window_end = r.window_end AND l.tag = r.j9 AND CASE WHEN l.k = r.j5 THEN TRUE ELSE FALSE END AND l.k <> r.j5))
SELECT CAST(window_time AS TIMESTAMP(3)) AS window_time FROM v25;
