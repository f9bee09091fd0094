-- An override raises a partition's watermark before an offset, or keeps one record from raising it.
CREATE TABLE events (
  ts TIMESTAMP(3),
  tag STRING,
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_start, window_end, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
