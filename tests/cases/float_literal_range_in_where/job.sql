-- In WHERE, Flink compares with the original digits of a FLOAT literal that bounds a range.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE results (id INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id FROM t WHERE d BETWEEN CAST(0.1 AS FLOAT) AND 1.5;
