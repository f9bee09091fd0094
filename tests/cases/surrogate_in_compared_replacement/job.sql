-- REPLACE finds a string with an unpaired surrogate, below a comparison.
CREATE TABLE t (id INT, n BIGINT, m BIGINT, s STRING, name STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 INT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT id FROM t WHERE REPLACE(s, name, '?') = 'hello ?';
