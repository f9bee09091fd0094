-- The rewrite that the refusal of tests/refused_cases/number_text_constant_by_filter names.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 BIGINT, c1 STRING) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id, TRY_CAST(d AS VARCHAR(4)) FROM t WHERE d = 1.0051;
CREATE TABLE o1 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT CAST(f_text AS DOUBLE) FROM (SELECT id, TRY_CAST(f AS STRING) AS f_text FROM t) WHERE f_text IN ('0.1');
