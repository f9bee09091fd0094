-- The rows of plain files precede those with append timestamps, whatever their event times.
CREATE TABLE events (
  id BIGINT,
  ms BIGINT,
  append_time BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE files (
  id BIGINT,
  ms BIGINT,
  append_time BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/files', 'format'='json');

CREATE VIEW united AS SELECT id, ts FROM events UNION ALL SELECT id, ts FROM files;

CREATE TABLE results (window_end TIMESTAMP(3), ids STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_end, LISTAGG(CAST(id AS STRING))
FROM TABLE(TUMBLE(TABLE united, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end;
