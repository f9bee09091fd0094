-- In a table with a watermark, the cast of a number in a computed column stays below another cast in a projection.
CREATE TABLE t (id INT, d DOUBLE, f FLOAT, ts TIMESTAMP(3), d_text AS CAST(d AS VARCHAR(4)), f_text AS CAST(f AS STRING), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE u (id INT, d DOUBLE, f FLOAT, ts TIMESTAMP(3), d_text AS CAST(d AS VARCHAR(4)), f_text AS CAST(f AS STRING))
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 BIGINT, c1 STRING) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT id, d_text FROM t;
CREATE TABLE o1 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT CAST(f_text AS DOUBLE) FROM t;
CREATE TABLE o2 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT SUM(CAST(f_text AS DOUBLE)) FROM t GROUP BY TUMBLE(ts, INTERVAL '1' MINUTE);
CREATE TABLE o3 (c0 BIGINT, c1 STRING, c2 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT id, d_text, CAST(f_text AS DOUBLE) FROM u;
