-- Flink removes the input of a union in which a value must be distinct from itself.
SET 'table.local-time-zone' = 'America/Los_Angeles';

SET 'pipeline.auto-watermark-interval' = '7 ms';

SET 'lockstep.step-offsets' = '1';

CREATE TABLE t0 (
  id BIGINT,
  ms BIGINT,
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(5, 0),
  append_time BIGINT,
  twice AS c0 * 2,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '15' MINUTE
) WITH ('connector'='filesystem', 'path'='input/t0', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE t1 (
  id BIGINT,
  ms BIGINT,
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(5, 0),
  c3 FLOAT,
  c4 DECIMAL(38, 2),
  twice AS c0 * 2,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/t1', 'format'='json');

CREATE TABLE sink18 (
  window_time TIMESTAMP_LTZ(3)
) WITH ('connector'='filesystem', 'path'='output/sink18', 'format'='json');

INSERT INTO sink18
WITH v4 AS (SELECT id, k, tag, c0, c1, c2, c3, c4, twice, POSITION('a' IN tag) AS e1, 1 AS e2, SUBSTRING(CAST(tag AS CHAR(5)), -2) AS e3, ts FROM t1),
v7 AS (SELECT id, k, tag, c0, c1, c2, twice, (c1 * 3) AS e5, REPLACE(tag, 'a', 'xy') AS e6, ts FROM t0 WHERE ARRAY_CONTAINS(ARRAY['a', 'key'], tag)),
v8 AS (SELECT id, k, tag, c0, c1, c2, c3, c4, twice, e1, e2, e3, ts FROM v4 UNION ALL SELECT id, k, tag, id, c1, c2, e5, c2, twice, twice, c0, e6, ts FROM v7),
v10 AS (SELECT id, k, tag, c0, c1, c2, c3, c4, twice, e1, e2, e3, (c1 * 0.5E0) AS e9, ts FROM v8 WHERE (e1 IS DISTINCT FROM twice)),
v15 AS (SELECT SUM(c3) AS a11, AVG(c0) AS a12, SUM(c0) AS a13, VAR_POP(e1) AS a14, window_start, window_end, window_time FROM TABLE(HOP(TABLE v10, DESCRIPTOR(ts), INTERVAL '75' MINUTE, INTERVAL '150' MINUTE(6))) GROUP BY window_start, window_end, window_time),
v17 AS (SELECT a14, a12, row_rank AS r16, window_start, window_end, window_time FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY a14, window_start, window_end ORDER BY a12) AS row_rank FROM v15) WHERE row_rank <= 3)
SELECT window_time AS window_time FROM v17;
