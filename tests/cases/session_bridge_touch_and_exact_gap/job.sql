-- Rows that bridge two open sessions, touch an emitted session, and lie exactly one gap apart.
CREATE TABLE events (
  ts TIMESTAMP(3),
  tag STRING,
  id INT,
  WATERMARK FOR ts AS ts - INTERVAL '10' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  row_count BIGINT,
  ids STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_start, window_end, tag, COUNT(*), LISTAGG(CAST(id AS STRING))
FROM TABLE(SESSION(TABLE events PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '5' SECOND))
GROUP BY window_start, window_end, tag;
