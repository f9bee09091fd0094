-- Keep-first deduplication reads a NULL event time as the start of 1970.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id INT,
  time_text STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT id, CAST(ts AS STRING) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS row_rank FROM events)
WHERE row_rank = 1;
