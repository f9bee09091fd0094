-- Below a cast to VARCHAR(n), REPLACE matches an unpaired surrogate in a search string from a regular expression.
CREATE TABLE t (s STRING) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 VARCHAR(50)) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT REPLACE(s, REGEXP_EXTRACT(s, '(n.*)', 1), '*') FROM t;
