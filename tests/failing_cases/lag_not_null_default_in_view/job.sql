-- Flink's value for a NULL of this LAG depends on whether it merges the view into the query.
CREATE TABLE a (id INT NOT NULL, t INT, u STRING NOT NULL, s STRING, d DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (id INT, difference INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE VIEW lags AS SELECT id, t, LAG(t, 1, 0) OVER (ORDER BY ts) AS previous FROM a;
INSERT INTO results SELECT id, t - previous FROM lags;
