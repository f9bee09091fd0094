-- Flink moves the common window bound of an OR below the aggregate, which then does not merge slices.
SET 'table.local-time-zone' = 'UTC';

CREATE TABLE t0 (
  id BIGINT,
  ts TIMESTAMP(3),
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(18, 4),
  c3 DOUBLE,
  c4 TIMESTAMP_LTZ(3),
  c5 BIGINT,
  twice AS c0 * 2,
  WATERMARK FOR ts AS ts - INTERVAL '5' SECOND
) WITH ('connector'='filesystem', 'path'='input/t0', 'format'='csv', 'csv.null-literal'='null');

CREATE TABLE sink45 (
  a43 STRING
) WITH ('connector'='filesystem', 'path'='output/sink45', 'format'='json');
CREATE VIEW v44 AS SELECT MAX(c2) AS a41, SUM(c0) AS a42, LISTAGG(tag) AS a43, window_start, window_end, window_time FROM TABLE(CUMULATE(TABLE t0, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '45' SECOND)) GROUP BY window_start, window_end, window_time HAVING (window_end < TIMESTAMP '2024-03-10 10:00:00' AND COUNT(*) > 1) OR (window_end < TIMESTAMP '2024-03-10 10:00:00' AND REGEXP(LISTAGG(tag), '[a-c0-4]'));

INSERT INTO sink45
SELECT a43 AS a43 FROM v44;
