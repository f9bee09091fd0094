-- An outer join or a FILTER makes the sample deviation of a NOT NULL DECIMAL nullable, so Flink keeps a test for NULL.
CREATE TABLE payment (account INT, amount DECIMAL(18, 2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE VIEW daily AS SELECT window_start, window_end, account, COUNT(*) AS payment_count
FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, account;
CREATE VIEW daily_large AS SELECT window_start, window_end, account, STDDEV_SAMP(amount) AS deviation
FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) WHERE amount > 10 GROUP BY window_start, window_end, account;
CREATE TABLE unmatched (account INT) WITH ('connector'='filesystem', 'path'='output/unmatched', 'format'='json');
INSERT INTO unmatched SELECT a.account FROM daily a LEFT JOIN daily_large b
ON a.window_start = b.window_start AND a.window_end = b.window_end AND a.account = b.account WHERE deviation IS NULL;
CREATE VIEW deviations AS SELECT window_time AS day_time, account, STDDEV_SAMP(amount) AS deviation
FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, window_time, account;
CREATE TABLE filtered (account INT, is_missing BOOLEAN) WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered SELECT account, MAX(deviation) FILTER (WHERE account = 1) IS NULL
FROM TABLE(TUMBLE(TABLE deviations, DESCRIPTOR(day_time), INTERVAL '7' DAY)) GROUP BY window_start, window_end, account;
