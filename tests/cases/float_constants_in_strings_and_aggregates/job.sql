-- Flink reduces these FLOAT constants to 7 digits.
CREATE TABLE t (f FLOAT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 FLOAT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT CAST('1.2345678' AS FLOAT) FROM t;
CREATE TABLE o1 (c0 BOOLEAN) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT f = CAST('1.2345678' AS FLOAT) FROM t;
CREATE TABLE o2 (c0 FLOAT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT f * CAST('0.123456789' AS FLOAT) FROM t;
CREATE TABLE o3 (c0 BOOLEAN) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT f >= CAST('0.1' AS FLOAT) AND f < 5 FROM t;
CREATE TABLE o4 (c0 FLOAT, c1 FLOAT) WITH ('connector'='filesystem', 'path'='output/o4', 'format'='json');
INSERT INTO o4 SELECT MAX(CAST(1 AS FLOAT) / 3), SUM(CAST(1.2345678 AS FLOAT)) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o5 (c0 FLOAT) WITH ('connector'='filesystem', 'path'='output/o5', 'format'='json');
INSERT INTO o5 SELECT SUM(CAST(1 AS FLOAT) / 3) OVER (ORDER BY ts) FROM t;
CREATE TABLE o6 (c0 FLOAT) WITH ('connector'='filesystem', 'path'='output/o6', 'format'='json');
INSERT INTO o6 SELECT LAG(f, 1, CAST(1 AS FLOAT) / 3) OVER (ORDER BY ts) FROM t;
