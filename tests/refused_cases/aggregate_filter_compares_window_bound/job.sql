-- A FILTER compares a window bound with itself, beside an order-sensitive aggregate in a HOP.
SET 'table.local-time-zone' = 'UTC';

SET 'pipeline.auto-watermark-interval' = '1 ms';

SET 'lockstep.step-offsets' = '3';

CREATE TABLE t0 (
  id BIGINT,
  ts TIMESTAMP(3),
  k BIGINT,
  tag STRING,
  c0 INT,
  c1 DOUBLE,
  c2 DECIMAL(24, 6),
  c3 VARCHAR(3),
  append_time BIGINT,
  twice AS c0 * 2,
  WATERMARK FOR ts AS ts - INTERVAL '0.002' SECOND
) WITH ('connector'='filesystem', 'path'='input/t0', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time', 'scan.watermark.max-lead'='2 ms');

CREATE TABLE sink45 (
  a41 STRING,
  a43 ARRAY<BIGINT>
) WITH ('connector'='filesystem', 'path'='output/sink45', 'format'='json');

INSERT INTO sink45
WITH v44 AS (SELECT c2, MIN(tag) FILTER (WHERE (window_end = window_end)) AS a41, COUNT(DISTINCT tag) AS a42, ARRAY_AGG(k) FILTER (WHERE (id > 0)) AS a43, window_start, window_end, window_time FROM TABLE(HOP(TABLE t0, DESCRIPTOR(ts), INTERVAL '0.002' SECOND, INTERVAL '0.018' SECOND, INTERVAL '0.001' SECOND)) GROUP BY c2, window_start, window_end, window_time)
SELECT a41 AS a41, a43 AS a43 FROM v44;
