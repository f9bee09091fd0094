-- Flink reduces the cast of a string literal to FLOAT or DOUBLE before any call around it.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT, dn DOUBLE NOT NULL, n BIGINT, m DECIMAL(10, 3), s STRING, v VARCHAR(3), b BOOLEAN, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 BOOLEAN, c1 BOOLEAN, c2 DOUBLE, c3 DECIMAL(20, 10), c4 STRING, c5 FLOAT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT CAST('1.2345678' AS FLOAT) = CAST(1.2345678 AS FLOAT), CAST('1.2345678' AS FLOAT) = 1.234568E0, CAST('1.2345678' AS FLOAT), CAST(CAST('1.2345678' AS FLOAT) AS DECIMAL(20, 10)), CAST(CAST('1.2345678' AS FLOAT) AS STRING), CAST('1.2345678' AS FLOAT) * 3 FROM t;
CREATE TABLE o1 (c0 FLOAT, c1 BIGINT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT CAST(CAST('1.2345678' AS DOUBLE) AS FLOAT), CAST(CAST('123456789' AS FLOAT) AS BIGINT) FROM t;
CREATE TABLE o2 (c0 FLOAT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT CAST('1.2345678' AS FLOAT) FROM t UNION ALL SELECT f FROM t;
