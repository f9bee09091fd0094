-- A column that a filter equates with 0 becomes 0.0, also where it was -0.0.
CREATE TABLE events (ts TIMESTAMP(3), id INT, qty INT, score DOUBLE, price DECIMAL(38, 2), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE selected (id INT, score DOUBLE, printed STRING)
WITH ('connector'='filesystem', 'path'='output/selected', 'format'='json');
INSERT INTO selected SELECT id, score, CAST(score AS STRING) FROM events WHERE score = 0;

CREATE TABLE all_columns (ts TIMESTAMP(3), id INT, qty INT, score DOUBLE, price DECIMAL(38, 2))
WITH ('connector'='filesystem', 'path'='output/all_columns', 'format'='json');
INSERT INTO all_columns SELECT * FROM events WHERE score = 0;

CREATE TABLE united (ts TIMESTAMP(3))
WITH ('connector'='filesystem', 'path'='output/united', 'format'='json');
INSERT INTO united SELECT ts FROM (
  SELECT ts, score FROM events UNION ALL SELECT ts, score FROM events WHERE id > 1) WHERE score = 0;

CREATE TABLE grouped (score DOUBLE, total BIGINT)
WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');
INSERT INTO grouped SELECT score, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE score = 0 GROUP BY window_start, window_end, score;

CREATE TABLE filtered_sum (id INT, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/filtered_sum', 'format'='json');
INSERT INTO filtered_sum SELECT id, SUM(score) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, id HAVING SUM(score) = 0;
