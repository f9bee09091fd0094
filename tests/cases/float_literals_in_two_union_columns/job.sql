-- Flink casts the original digits of each FLOAT literal in UNION ALL for the sink.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE results (x DOUBLE, y DOUBLE)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT CAST(0.1 AS FLOAT), CAST(0.2 AS FLOAT) FROM t UNION ALL SELECT f, CAST(0.3 AS FLOAT) FROM t;
