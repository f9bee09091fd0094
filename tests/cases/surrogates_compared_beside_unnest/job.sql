-- A string with an unpaired surrogate equals its copy, and differs from a question mark.
CREATE TABLE t (id INT, k STRING, s STRING, l ARRAY<STRING>, m MAP<STRING, STRING>, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id FROM t CROSS JOIN UNNEST(SPLIT(k, ',')) z(e) WHERE e = k;
CREATE TABLE o1 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT id FROM t CROSS JOIN UNNEST(ARRAY[k]) z(e) WHERE e = k;
CREATE TABLE o2 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT id FROM t CROSS JOIN UNNEST(m) z(e, v) WHERE e = k;
CREATE TABLE o3 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT id FROM t CROSS JOIN UNNEST(l) z(e) WHERE e = k;
CREATE TABLE o4 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o4', 'format'='json');
INSERT INTO o4 SELECT id FROM t CROSS JOIN UNNEST(l) z(e) WHERE k = '?';
CREATE TABLE o5 (c0 INT, c1 TIMESTAMP(3)) WITH ('connector'='filesystem', 'path'='output/o5', 'format'='json');
INSERT INTO o5 SELECT id, window_end FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) WHERE k = '?';
CREATE TABLE o6 (c0 INT) WITH ('connector'='filesystem', 'path'='output/o6', 'format'='json');
INSERT INTO o6 SELECT id FROM t WHERE k IS DISTINCT FROM s;
