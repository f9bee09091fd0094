-- Flink removes a test for NULL of the sample deviation of a NOT NULL DECIMAL, although one row gives NULL.
CREATE TABLE payment (account INT, amount DECIMAL(18, 2) NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE VIEW daily AS SELECT account, STDDEV_SAMP(amount) AS deviation
FROM TABLE(TUMBLE(TABLE payment, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, account;
CREATE TABLE filtered (account INT) WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered SELECT account FROM daily WHERE deviation IS NOT NULL;
CREATE TABLE defaulted (account INT, deviation DECIMAL(38, 6)) WITH ('connector'='filesystem', 'path'='output/defaulted', 'format'='json');
INSERT INTO defaulted SELECT account, CASE WHEN deviation IS NULL THEN 0 ELSE deviation END FROM daily;
