-- The NULL of a DECIMAL overflow of a NOT NULL expression, where Flink does not replace it by a placeholder.
CREATE TABLE t (id INT NOT NULL, buyer INT, name STRING NOT NULL, m DECIMAL(4, 2), d DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT IFNULL(p, 0) FROM (SELECT CAST(100.0 * COUNT(buyer) / COUNT(*) AS DECIMAL(4, 2)) AS p FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end);
CREATE TABLE o1 (c0 DECIMAL(12, 2), c1 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT IFNULL(CAST(id * 30 AS DECIMAL(4, 2)), 7), COALESCE(ABS(CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2))), 7) FROM t;
CREATE TABLE o2 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 SELECT COALESCE(MAX(CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2))), 7) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o3 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o3', 'format'='json');
INSERT INTO o3 SELECT COALESCE(CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2)), 7) FROM t UNION ALL SELECT m FROM t;
CREATE TABLE o4 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o4', 'format'='json');
INSERT INTO o4 SELECT COALESCE(p, 7) FROM (SELECT CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2)) AS p FROM t UNION ALL SELECT m FROM t);
CREATE TABLE o5 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o5', 'format'='json');
INSERT INTO o5 SELECT COALESCE(CAST(100.0 * COUNT(buyer) / COUNT(*) AS DECIMAL(4, 2)), 7) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end, ROLLUP (buyer);
CREATE TABLE o6 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o6', 'format'='json');
INSERT INTO o6 SELECT SUM(COALESCE(CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2)), 7)) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) WHERE name <> 'anna' GROUP BY window_start, window_end;
CREATE TABLE o7 (c0 DECIMAL(12, 2)) WITH ('connector'='filesystem', 'path'='output/o7', 'format'='json');
INSERT INTO o7 SELECT SUM(CASE WHEN name <> 'anna' THEN COALESCE(CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2)), 7) ELSE 1 END) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o8 (c0 DOUBLE) WITH ('connector'='filesystem', 'path'='output/o8', 'format'='json');
INSERT INTO o8 SELECT COALESCE(d, CAST(CHAR_LENGTH(name) * 30 AS DECIMAL(4, 2))) FROM t;
