-- The rewrite that the refusal of tests/refused_cases/redundant_null_test_of_sample_variance names.
CREATE TABLE payment (account INT, amount DECIMAL(18, 2) NOT NULL, fee DECIMAL(18, 2), r DECIMAL(4,2), rn DECIMAL(4,2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE VIEW daily AS SELECT window_start AS ws, window_end AS we, window_time AS wt, account, STDDEV_SAMP(TRY_CAST(amount AS DECIMAL(18, 2))) AS s
FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, window_time, account;
CREATE TABLE results (account INT) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT MAX(account) FROM daily WHERE s IS NOT NULL AND s > 1 GROUP BY TUMBLE(wt, INTERVAL '7' DAY);
