-- LAG has a RANGE frame, so rows with one time share its result.
CREATE TABLE events (id INT, k INT, s STRING, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id INT, a INT, b INT, c STRING, d STRING, gap_seconds INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results
SELECT id, LAG(id) OVER w, LAG(id, 3, 0) OVER w, LAG(s, 0) OVER w, LAG(s, 2, s) OVER w,
  TIMESTAMPDIFF(SECOND, LAG(ts) OVER w, ts)
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts);
