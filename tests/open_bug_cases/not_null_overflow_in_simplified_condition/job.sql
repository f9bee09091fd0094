-- Flink simplifies these conditions as if the cast that overflows were never NULL.
CREATE TABLE t (id INT, price DECIMAL(10, 2) NOT NULL)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (id INT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id FROM t WHERE CASE WHEN CAST(price AS DECIMAL(4, 2)) > 2 THEN 'high' ELSE 'tiny' END = 'tiny';
CREATE TABLE o1 (id INT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT id FROM t WHERE (CAST(price AS DECIMAL(4, 2)) > 2) IS NOT TRUE;
CREATE TABLE o2 (id INT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT id FROM t WHERE CAST(price AS DECIMAL(4, 2)) > 2 OR CAST(price AS DECIMAL(4, 2)) <= 2;
