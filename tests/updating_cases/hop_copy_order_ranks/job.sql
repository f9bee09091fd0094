-- Keep-last deduplication and the ties of Top-N see the copies of HOP from the newest window to the oldest.
CREATE TABLE clicks (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/clicks', 'format' = 'json');
CREATE VIEW copies AS SELECT id, k, ts, window_start, window_end, window_time
FROM HOP(TABLE clicks, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND);
CREATE TABLE last_rows (k INT, value_id INT, value_start TIMESTAMP(3))
WITH ('connector' = 'print', 'print-identifier' = 'last_rows');
CREATE TABLE top_rows (k INT, row_num BIGINT, value_id INT, value_start TIMESTAMP(3))
WITH ('connector' = 'print', 'print-identifier' = 'top_rows');
EXECUTE STATEMENT SET BEGIN
INSERT INTO last_rows SELECT k, id, window_start FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num
  FROM HOP(TABLE clicks, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND)) WHERE row_num = 1;
INSERT INTO top_rows SELECT k, row_num, id, window_start FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC) AS row_num FROM copies) WHERE row_num <= 4;
END;
