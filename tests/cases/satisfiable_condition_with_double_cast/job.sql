-- Two different BIGINT values are equal as DOUBLE.
CREATE TABLE t (id INT, n BIGINT, m BIGINT, s STRING, name STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 INT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT id FROM t WHERE (CAST(n AS DOUBLE) = CAST(m AS DOUBLE)) IS TRUE AND n <> m UNION ALL SELECT id + 10 FROM t;
