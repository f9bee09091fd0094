-- Flink removes the cast of an exact number to a string that holds it, below a CAST but not below a TRY_CAST.
CREATE TABLE numbers (n INT, g BIGINT, m DECIMAL(30, 2))
WITH ('connector' = 'filesystem', 'path' = 'input/numbers', 'format' = 'json');
CREATE TABLE results (a INT, b INT, c BIGINT, d TINYINT, e TINYINT, f DECIMAL(4, 1), h TINYINT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT CAST(CAST(g AS STRING) AS INT), CAST(CAST(m AS STRING) AS INT), CAST(CAST(m AS STRING) AS BIGINT),
  TRY_CAST(CAST(n AS STRING) AS TINYINT), CAST(CAST(n AS VARCHAR(20)) AS TINYINT), CAST(CAST(g AS STRING) AS DECIMAL(4, 1)), CAST(digits AS TINYINT)
FROM (SELECT *, CAST(n AS STRING) AS digits FROM numbers);
