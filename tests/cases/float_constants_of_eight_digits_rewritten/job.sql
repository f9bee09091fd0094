-- The rewrite that the refusal of tests/refused_cases/float_constants_of_eight_digits names.
CREATE TABLE t (f FLOAT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (is_equal BOOLEAN) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT f = CAST('1.2345678' AS FLOAT) FROM t;
CREATE TABLE o1 (f FLOAT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT 0.3333333 FROM t;
CREATE TABLE o2 (f FLOAT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT f FROM t UNION ALL SELECT 2147484000 FROM t;
CREATE TABLE o3 (f FLOAT) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT MAX(CAST(1 AS FLOAT) / 3)
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
