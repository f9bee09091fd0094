-- A key stops while others advance the watermark. Its session fires, so a later row that overlaps it opens another.
CREATE TABLE events (
  ts TIMESTAMP(3),
  tag STRING,
  id INT,
  WATERMARK FOR ts AS ts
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
