-- A bounded RANGE retracts in the order of a Java HashMap. Multiples of 256 ms collide, so that its buckets are trees.
CREATE TABLE events (id INT, k INT, x DOUBLE, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '3' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id INT, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results
SELECT id, SUM(x) OVER w FROM events WINDOW w AS (PARTITION BY k ORDER BY ts RANGE INTERVAL '50' SECOND PRECEDING);
