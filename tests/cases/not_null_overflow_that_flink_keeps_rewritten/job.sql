-- The rewrite that the error of tests/failing_cases/not_null_overflow_that_flink_keeps names.
CREATE TABLE t (id INT NOT NULL, buyer INT, name STRING NOT NULL, m DECIMAL(4, 2), d DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o10 (c0 DOUBLE, c1 STRING, c2 BOOLEAN, c3 STRING) WITH ('connector'='filesystem', 'path'='output/o10', 'format'='json');
INSERT INTO o10 SELECT TRY_CAST(id * 30 AS DECIMAL(4, 2)) * d, TRY_CAST(TRY_CAST(id * 30 AS DECIMAL(4, 2)) AS STRING), TRY_CAST(id * 30 AS DECIMAL(4, 2)) > m, JSON_OBJECT('a' VALUE TRY_CAST(id * 30 AS DECIMAL(4, 2))) FROM t;
CREATE TABLE o11 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o11', 'format'='json');
INSERT INTO o11 SELECT CASE WHEN TRY_CAST(id * 30 AS DECIMAL(4, 2)) > 1 THEN 1 ELSE 0 END FROM t;
CREATE TABLE o12 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o12', 'format'='json');
INSERT INTO o12 SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) WHERE TRY_CAST(id * 30 AS DECIMAL(4, 2)) > 1 OR id = 4 GROUP BY window_start, window_end;
CREATE TABLE o9 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o9', 'format'='json');
INSERT INTO o9 SELECT TRY_CAST(id * 30 AS DECIMAL(4, 2)) FROM t;
