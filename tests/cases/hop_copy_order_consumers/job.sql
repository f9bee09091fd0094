-- A deduplication by arrival, OVER and a further window see the copies of HOP from the newest window to the oldest.
CREATE TABLE clicks (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/clicks', 'format' = 'json');
CREATE VIEW copies AS SELECT id, k, ts, window_start, window_end, window_time
FROM HOP(TABLE clicks, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND);
CREATE TABLE first_rows (k INT, id INT, window_start TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/first_rows', 'format' = 'json');
CREATE TABLE lists (k INT, starts STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/lists', 'format' = 'json');
CREATE TABLE sums (k INT, id INT, total INT)
WITH ('connector' = 'filesystem', 'path' = 'output/sums', 'format' = 'json');
CREATE VIEW timed_copies AS SELECT k, id, CAST(EXTRACT(SECOND FROM window_start) AS INT) AS start_second, window_time AS ts FROM copies;
EXECUTE STATEMENT SET BEGIN
INSERT INTO first_rows SELECT k, id, window_start FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY PROCTIME()) AS row_num FROM copies) WHERE row_num = 1;
INSERT INTO lists SELECT k, LISTAGG(CAST(start_second AS STRING))
  FROM TUMBLE(TABLE timed_copies, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY k, window_start, window_end;
INSERT INTO sums SELECT k, id, SUM(id) OVER (PARTITION BY k ORDER BY ts ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM timed_copies;
END;
