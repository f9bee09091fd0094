-- A late row counts in the windows that end in a skipped hour, which fire at the instant of the clock change.
SET 'table.local-time-zone' = 'America/Los_Angeles';

CREATE TABLE events (
  ts TIMESTAMP_LTZ(3),
  append_time BIGINT,
  WATERMARK FOR ts AS ts - INTERVAL '0.001' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE results (window_end TIMESTAMP(3), row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_end, COUNT(*)
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '0.010' SECOND, INTERVAL '0.040' SECOND))
GROUP BY window_start, window_end;
