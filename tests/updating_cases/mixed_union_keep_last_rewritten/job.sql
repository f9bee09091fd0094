-- A cast in the first input of a UNION ALL ends its time attribute, so this is a Top-N.
CREATE TABLE updates (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/updates', 'format' = 'json');
CREATE TABLE history (id INT, k INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'input/history', 'format' = 'json');
CREATE TABLE results (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
WITH ('connector' = 'print', 'print-identifier' = 'results');
INSERT INTO results
SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num
  FROM (SELECT id, k, CAST(ts AS TIMESTAMP(3)) AS ts FROM updates UNION ALL SELECT * FROM history))
WHERE row_num = 1;
