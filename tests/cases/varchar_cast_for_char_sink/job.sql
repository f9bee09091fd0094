-- Flink needs these casts for a CHAR sink.
CREATE TABLE t (s STRING, v VARCHAR(5))
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE results (c0 CHAR(3), c1 CHAR(3)) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT CAST(s AS CHAR(3)), CAST(v AS CHAR(3)) FROM t;
