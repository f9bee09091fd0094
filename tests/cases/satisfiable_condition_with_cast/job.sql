CREATE TABLE t (id INT, n BIGINT, x DECIMAL(10, 2), d DOUBLE, s STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 INT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT id FROM t WHERE (CAST(x AS INT) = id) IS TRUE AND x <> id UNION ALL SELECT id + 10 FROM t;
