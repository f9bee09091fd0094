-- Flink replaces the average of a grouping key by the key if that form of the aggregate is the cheapest.
CREATE TABLE t (k BIGINT, n INT, m BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT AVG(k) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o1 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT AVG(k) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1 AND MIN(n) <> 3;
CREATE TABLE o2 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT AVG(k) - 1 FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o3 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT AVG(k) - 1 FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1 AND MIN(n) <> 3;
CREATE TABLE o4 (c0 BIGINT, c1 BIGINT) WITH ('connector'='filesystem', 'path'='output/o4', 'format'='json');
INSERT INTO o4 SELECT AVG(k), SUM(m) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o5 (c0 BIGINT, c1 BIGINT) WITH ('connector'='filesystem', 'path'='output/o5', 'format'='json');
INSERT INTO o5 SELECT AVG(k), SUM(m) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1 AND MIN(n) <> 3;
CREATE TABLE o6 (c0 BIGINT, c1 BIGINT, c2 BIGINT) WITH ('connector'='filesystem', 'path'='output/o6', 'format'='json');
INSERT INTO o6 SELECT AVG(k), SUM(m), AVG(m) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o7 (c0 BIGINT, c1 BIGINT) WITH ('connector'='filesystem', 'path'='output/o7', 'format'='json');
INSERT INTO o7 SELECT AVG(k), MAX(m) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o8 (c0 BIGINT, c1 BIGINT) WITH ('connector'='filesystem', 'path'='output/o8', 'format'='json');
INSERT INTO o8 SELECT AVG(k), MAX(m) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1 AND MIN(n) <> 3;
CREATE TABLE o9 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o9', 'format'='json');
INSERT INTO o9 SELECT CASE WHEN AVG(k) IS NOT NULL THEN k END FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1;
CREATE TABLE o10 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o10', 'format'='json');
INSERT INTO o10 SELECT CASE WHEN AVG(k) IS NOT NULL THEN k END FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1 AND MIN(n) <> 3;
CREATE TABLE o11 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o11', 'format'='json');
INSERT INTO o11 SELECT AVG(k) FROM t GROUP BY k, TUMBLE(ts, INTERVAL '1' MINUTE) HAVING COUNT(*) > 1;
CREATE TABLE o12 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o12', 'format'='json');
INSERT INTO o12 SELECT a FROM (SELECT AVG(k) AS a, SUM(m) AS b FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY k, window_start, window_end HAVING COUNT(*) > 1);
