-- Flink replaces the average of a grouping key by the key, so its sum does not overflow.
SET 'table.local-time-zone' = 'UTC';

CREATE TABLE t0 (
  id BIGINT,
  ts TIMESTAMP(3),
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(12, 2),
  c3 BIGINT,
  c4 VARCHAR(3),
  c5 CHAR(5),
  twice AS c0 * 2,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/t0', 'format'='json');

CREATE TABLE sink32 (
  a30 BIGINT
) WITH ('connector'='filesystem', 'path'='output/sink32', 'format'='json');
CREATE VIEW v31 AS SELECT c1, c3, AVG(c3) AS a30, window_start, window_end, window_time FROM TABLE(TUMBLE(TABLE t0, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '1' SECOND)) GROUP BY c1, c3, window_start, window_end, window_time HAVING COUNT(*) > 1;

INSERT INTO sink32
SELECT a30 AS a30 FROM v31;
