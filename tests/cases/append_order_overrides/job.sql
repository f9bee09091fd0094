-- Raised clocks, ignored timestamps, idleness, a new partition and a passed table.
CREATE TABLE bids (
  id BIGINT,
  ms BIGINT,
  append_time BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/bids', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE clicks (
  id BIGINT,
  ms BIGINT,
  append_time BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/clicks', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE VIEW united AS SELECT id, ts FROM bids UNION ALL SELECT id, ts FROM clicks;

CREATE TABLE results (window_end TIMESTAMP(3), ids STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_end, LISTAGG(CAST(id AS STRING))
FROM TABLE(TUMBLE(TABLE united, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end;
