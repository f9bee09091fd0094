-- Flink removes these casts to VARCHAR(4) too.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT, dn DOUBLE NOT NULL, n BIGINT, m DECIMAL(10, 3), s STRING, v VARCHAR(3), b BOOLEAN, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 STRING) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT CASE WHEN b THEN CAST(1E0 / 3 AS VARCHAR(4)) ELSE s END FROM t;
CREATE TABLE o1 (c0 BIGINT, c1 STRING) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT id, CASE WHEN b THEN CAST(d AS VARCHAR(4)) ELSE CAST(d AS VARCHAR(4)) END FROM t;
