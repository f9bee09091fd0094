-- The title with an unpaired surrogate differs from the constant in its other characters too.
CREATE TABLE t (id INT, title STRING)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (id INT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id FROM t WHERE REGEXP_REPLACE(title, ' +', ' ') = 'why?';
