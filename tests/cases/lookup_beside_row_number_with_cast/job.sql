-- With nullable elements, a missing one is NULL although Flink computes the lookup below ROW_NUMBER.
CREATE TABLE a (k INT, tag STRING, x INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (is_equal BOOLEAN, total INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT k = code, x
FROM (SELECT k, x, CAST(MAP['a', 1, 'ab', 2] AS MAP<STRING, INT>)[tag] AS code FROM a
      QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1);
