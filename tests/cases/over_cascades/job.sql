-- OVER before a window, after one, and with QUALIFY.
CREATE TABLE events (id INT, k INT, x DOUBLE, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');
CREATE VIEW counted AS SELECT k, ts, COUNT(*) OVER w AS row_count
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '4' SECOND PRECEDING AND CURRENT ROW);

CREATE TABLE before_window (k INT, window_end TIMESTAMP(3), total BIGINT)
WITH ('connector'='filesystem', 'path'='output/before_window', 'format'='json');
INSERT INTO before_window
SELECT k, window_end, SUM(row_count) FROM TABLE(TUMBLE(TABLE counted, DESCRIPTOR(ts), INTERVAL '5' SECOND))
GROUP BY k, window_start, window_end;

CREATE TABLE after_window (k INT, window_end TIMESTAMP(3), total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/after_window', 'format'='json');
INSERT INTO after_window
SELECT k, window_end, SUM(SUM(x)) OVER (PARTITION BY k ORDER BY window_time RANGE INTERVAL '5' SECOND PRECEDING)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end, window_time;

CREATE TABLE qualified (id INT)
WITH ('connector'='filesystem', 'path'='output/qualified', 'format'='json');
INSERT INTO qualified
SELECT id FROM events WINDOW w AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '4' SECOND PRECEDING AND CURRENT ROW)
QUALIFY COUNT(*) OVER w > 3;
