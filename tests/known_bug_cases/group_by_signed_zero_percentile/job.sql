-- Flink emits no update when the median changes from 0.0 to -0.0.
CREATE TABLE readings (k INT, x DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'input/readings', 'format' = 'json');
CREATE TABLE results (k INT, value_median DOUBLE)
WITH ('connector' = 'print', 'print-identifier' = 'results');
INSERT INTO results SELECT k, PERCENTILE(x, 0.5) FROM readings GROUP BY k;
