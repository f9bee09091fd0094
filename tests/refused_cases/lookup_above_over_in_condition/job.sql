-- Flink computes the lookup below OVER, so the filter sees -1 for the missing element.
CREATE TABLE a (k INT, tag STRING, x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (is_equal BOOLEAN, total INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE VIEW sums AS SELECT k, tag, SUM(x) OVER (ORDER BY ts) AS total FROM a;
INSERT INTO results SELECT k = 1, total FROM (SELECT k, total, MAP['a', 1, 'ab', 2][tag] AS code FROM sums) WHERE code < 2;
