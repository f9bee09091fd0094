-- A filter between OVER and a lookup keeps the lookup above the operator, so a missing element is NULL.
CREATE TABLE a (k INT, tag STRING, x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (is_equal BOOLEAN, total INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE VIEW sums AS SELECT k, tag, SUM(x) OVER (ORDER BY ts) AS total FROM a;
INSERT INTO results SELECT k = MAP['a', 1, 'ab', 2][tag], total FROM sums WHERE k IS NOT NULL;
