-- UNNEST serializes both operands, so they are equal.
CREATE TABLE t (id INT, title STRING)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (id INT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id FROM t CROSS JOIN UNNEST(SPLIT(title, ',')) AS parts (phrase) WHERE phrase = title;
