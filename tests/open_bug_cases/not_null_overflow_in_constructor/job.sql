-- Flink writes a placeholder to a NOT NULL field or element.
CREATE TABLE t (id INT, price DECIMAL(10, 2) NOT NULL)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (pair ROW<id INT, price STRING>) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT ROW(id, CAST(CAST(price AS DECIMAL(4, 2)) AS STRING)) FROM t;
CREATE TABLE o1 (prices ARRAY<INT>) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT ARRAY[CAST(CAST(price AS DECIMAL(4, 2)) AS INT)] FROM t;
