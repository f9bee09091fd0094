-- Flink computes the select list of a QUALIFY below ROW_NUMBER, and stores -1 for the missing element.
CREATE TABLE a (k INT, tag STRING, x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (is_equal BOOLEAN, total INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT k = code, x
FROM (SELECT k, x, MAP['a', 1, 'ab', 2][tag] AS code FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1);
