-- The cast of a number to a string stays below another cast if a filter makes it constant.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 BIGINT, c1 STRING) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id, CAST(d AS VARCHAR(4)) FROM t WHERE d = 1.0051;
CREATE TABLE o1 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT CAST(f_text AS DOUBLE) FROM (SELECT id, CAST(f AS STRING) AS f_text FROM t) WHERE f_text IN ('0.1');
