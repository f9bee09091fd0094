-- Flink removes the COALESCE of a NOT NULL value in ON, although the cast overflows.
CREATE TABLE t (id INT NOT NULL, buyer INT, name STRING NOT NULL, m DECIMAL(4, 2), d DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE results (c0 INT) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT a.id FROM t a JOIN t b ON a.id = b.id AND a.ts = b.ts
AND (COALESCE(CAST(CHAR_LENGTH(a.name) * 30 AS DECIMAL(4, 2)), 7) > b.m) IS NOT TRUE;
