-- A cast to VARCHAR(n) keeps an unpaired surrogate unless it truncates, and a nested call matches one.
CREATE TABLE t (id INT, s STRING, name STRING, x STRING)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 INT, c1 STRING, c2 STRING, c3 STRING, c4 STRING) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id, REPLACE(s, REPLACE(name, x, ''), '***'), REPLACE(s, SPLIT_INDEX(name, x, 0), '***'), REPLACE(s, 'hello', REPLACE(name, x, '-')), LPAD(s, 15, REPLACE(name, x, '-')) FROM t;
CREATE TABLE o1 (c0 INT, c1 STRING, c2 STRING, c3 STRING) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT id, REPLACE(COALESCE(CAST(s AS VARCHAR(50)), s), name, '*'), REPLACE(s, CAST(name AS VARCHAR(50)), '*'), CAST(s AS CHAR(15)) FROM t;
CREATE TABLE o2 (c0 INT, c1 VARCHAR(10), c2 BOOLEAN, c3 VARCHAR(50), c4 VARCHAR(50), c5 STRING) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT id, s, CAST(name AS VARCHAR(9)) = 'Ann?', UPPER(s), TRIM(s), LEFT(s, 50) FROM t;
CREATE TABLE o3 (c0 INT, c1 STRING) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT id, REPLACE(s, y, '*') FROM (SELECT id, s, ARRAY[id] a, REPLACE(name, x, '') y FROM t) CROSS JOIN UNNEST(a) AS u(e);
