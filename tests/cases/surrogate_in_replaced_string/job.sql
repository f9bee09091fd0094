-- REPLACE finds a string with an unpaired surrogate.
CREATE TABLE t (id INT, n BIGINT, m BIGINT, s STRING, name STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 INT, c1 STRING) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT id, REPLACE(s, name, '***') FROM t;
