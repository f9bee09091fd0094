-- With a NOT NULL default, Flink gives a row for a NULL value of LAG.
CREATE TABLE a (
  id INT NOT NULL, k INT, t INT, g BIGINT, n INT NOT NULL, s STRING, u STRING NOT NULL, d DOUBLE, f BOOLEAN,
  ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (id INT, previous INT) WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT id, LAG(t, 1, 0) OVER (PARTITION BY k ORDER BY ts) FROM a;
