-- The legacy syntax reads a NULL event time as the start of 1970.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT TUMBLE_START(ts, INTERVAL '10' SECOND), TUMBLE_END(ts, INTERVAL '10' SECOND), COUNT(*) FROM events
GROUP BY TUMBLE(ts, INTERVAL '10' SECOND);
