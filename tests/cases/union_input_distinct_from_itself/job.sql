-- Flink removes the input of a union in which a value must be distinct from itself, and with it its watermark.
CREATE TABLE a (n INT, d DOUBLE, ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/a', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time');
CREATE TABLE b (n INT, d DOUBLE, ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/b', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time');
CREATE TABLE o0 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 WITH u AS (SELECT * FROM (SELECT n AS x, n + 1 AS y, ts FROM a UNION ALL SELECT n, n, ts FROM b) WHERE x IS DISTINCT FROM y)
SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE u, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o1 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 WITH u AS (SELECT * FROM (SELECT n AS x, n + 1 AS y, ts FROM a UNION ALL SELECT n * 2, n * 2, ts FROM b) WHERE x IS DISTINCT FROM y)
SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE u, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o2 (c0 BIGINT) WITH ('connector'='filesystem', 'path'='output/o2', 'format'='json');
INSERT INTO o2 WITH u AS (SELECT * FROM (SELECT d AS x, d + 1 AS y, ts FROM a UNION ALL SELECT d, d, ts FROM b) WHERE x IS DISTINCT FROM y)
SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE u, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
