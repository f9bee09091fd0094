-- Only an overflow distinguishes the arguments of these sums.
CREATE TABLE t (id INT, price DECIMAL(10, 2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o0 (total DECIMAL(38, 2)) WITH ('connector'='filesystem', 'path'='output/o0', 'format'='json');
INSERT INTO o0 SELECT SUM(CAST(price AS DECIMAL(4, 2)))
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
CREATE TABLE o1 (total DECIMAL(38, 2)) WITH ('connector'='filesystem', 'path'='output/o1', 'format'='json');
INSERT INTO o1 SELECT SUM(IFNULL(CAST(price AS DECIMAL(4, 2)), 7.00))
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end;
