CREATE TABLE t (id INT, n BIGINT, x DECIMAL(10, 2), d DOUBLE, s STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 DOUBLE, c1 FLOAT, c2 ARRAY<FLOAT>) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT COALESCE(d, CAST('1.2345678' AS FLOAT)), CASE WHEN id = 1 THEN CAST('1.2345678' AS FLOAT) ELSE d END, ARRAY[CAST('1.2345678' AS FLOAT), d] FROM t;
