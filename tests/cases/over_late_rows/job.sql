-- Late rows, peers and the cleanup timer in the four frames of OVER.
CREATE TABLE events (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE bounded_rows (id INT, row_count BIGINT, ids ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/bounded_rows', 'format'='json');
INSERT INTO bounded_rows
SELECT id, COUNT(*) OVER w, ARRAY_AGG(id) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts ROWS 2 PRECEDING);

CREATE TABLE bounded_range (id INT, row_count BIGINT, ids ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/bounded_range', 'format'='json');
INSERT INTO bounded_range
SELECT id, COUNT(*) OVER w, ARRAY_AGG(id) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '4' SECOND PRECEDING AND CURRENT ROW);

CREATE TABLE unbounded_rows (id INT, row_count BIGINT, ids ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/unbounded_rows', 'format'='json');
INSERT INTO unbounded_rows
SELECT id, COUNT(*) OVER w, ARRAY_AGG(id) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts ROWS UNBOUNDED PRECEDING);

CREATE TABLE unbounded_range (id INT, row_count BIGINT, ids ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/unbounded_range', 'format'='json');
INSERT INTO unbounded_range
SELECT id, COUNT(*) OVER w, ARRAY_AGG(id) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts);
