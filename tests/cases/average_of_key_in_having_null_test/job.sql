-- The test for NULL is true for both the key and its wrapped average.
CREATE TABLE t (id INT, n BIGINT, m BIGINT, s STRING, name STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 BIGINT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT n FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end, n HAVING CAST(AVG(n) AS DECIMAL(20, 0)) IS NOT NULL;
