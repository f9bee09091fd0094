-- The rewrite that the refusal of tests/refused_cases/negated_test_of_decimal_sample_variance names.
CREATE TABLE payment (id INT, a DECIMAL(18,2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE results (id INT, r INT) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, 1 FROM (SELECT id, STDDEV_SAMP(TRY_CAST(a AS DECIMAL(18, 2))) s, VAR_SAMP(TRY_CAST(a AS DECIMAL(18, 2))) v FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, id) WHERE (s>1) IS NOT TRUE;
