-- Flink compares the result of ABS with the rounded value of a FLOAT literal.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE results (id INT, is_in_range BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, ABS(d) BETWEEN CAST(0.1 AS FLOAT) AND 1.5 FROM t;
