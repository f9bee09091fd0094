-- Aggregate arguments that compare two columns, which one branch of a UNION ALL fills with the same NaN.
CREATE TABLE events (id INT, x DOUBLE, y DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');
CREATE TABLE results (query_name STRING, unequal_sum INT, equal_sum INT)
  WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
CREATE TABLE legacy_results (query_name STRING, unequal_sum INT, equal_sum INT)
  WITH ('connector'='filesystem', 'path'='output/legacy_results', 'format'='json');

CREATE VIEW pairs AS SELECT id, x, y, ts FROM events UNION ALL SELECT id * 100, x, x, ts FROM events;

INSERT INTO results
SELECT 'function', SUM(id) FILTER (WHERE x <> y), SUM(CASE WHEN x >= y THEN id ELSE 0 END)
FROM TABLE(TUMBLE(TABLE pairs, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;

INSERT INTO legacy_results
SELECT 'legacy', SUM(id) FILTER (WHERE x <> y), SUM(CASE WHEN x >= y THEN id ELSE 0 END)
FROM pairs GROUP BY TUMBLE(ts, INTERVAL '1' MINUTE);
