-- Flink negates a comparison of the sample deviation of a NOT NULL DECIMAL, although one row gives NULL.
CREATE TABLE payment (id INT, a DECIMAL(18,2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE results (id INT, r INT) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, 1 FROM (SELECT id, STDDEV_SAMP(a) s, VAR_SAMP(a) v FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, id) WHERE (s>1) IS NOT TRUE;
