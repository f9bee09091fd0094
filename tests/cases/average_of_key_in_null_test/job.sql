CREATE TABLE t (id INT, n BIGINT, x DECIMAL(10, 2), d DOUBLE, s STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 BIGINT, c1 BOOLEAN) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT AVG(n), NULLIF(AVG(n), n) IS NULL FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end, n HAVING COUNT(*) > 1;
