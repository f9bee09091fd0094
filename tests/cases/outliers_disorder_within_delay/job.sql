-- Disorder within the WATERMARK delay is no outlier, so rows keep the order of their watermarks.
CREATE TABLE events (
  id BIGINT,
  ms BIGINT,
  append_time BIGINT,
  ts AS TO_TIMESTAMP_LTZ(ms, 3),
  WATERMARK FOR ts AS ts - INTERVAL '10' MINUTE
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (window_end TIMESTAMP(3), ids STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_end, LISTAGG(CAST(id AS STRING))
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE))
GROUP BY window_start, window_end;
