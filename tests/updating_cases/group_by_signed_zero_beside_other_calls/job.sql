-- A zero has the sign that it had when any result of its group last changed. NaN always counts as a change.
CREATE TABLE readings (k INT, x DOUBLE, y FLOAT, n INT)
WITH ('connector' = 'filesystem', 'path' = 'input/readings', 'format' = 'json');
CREATE TABLE sums (k INT, value_sum DOUBLE, value_max INT)
WITH ('connector' = 'print', 'print-identifier' = 'sums');
CREATE TABLE last_values (k INT, value_x DOUBLE, value_y FLOAT)
WITH ('connector' = 'print', 'print-identifier' = 'last_values');
CREATE TABLE averages (k INT, value_average DOUBLE)
WITH ('connector' = 'print', 'print-identifier' = 'averages');
CREATE TABLE counts (k INT, value_last DOUBLE, value_count BIGINT)
WITH ('connector' = 'print', 'print-identifier' = 'counts');
EXECUTE STATEMENT SET BEGIN
INSERT INTO sums SELECT k, SUM(x), MAX(n) FROM readings GROUP BY k;
INSERT INTO last_values SELECT k, LAST_VALUE(x), LAST_VALUE(y) FILTER (WHERE n = 1) FROM readings GROUP BY k;
INSERT INTO averages SELECT k, AVG(x) FROM readings GROUP BY k;
INSERT INTO counts SELECT k, LAST_VALUE(x), COUNT(DISTINCT n) FROM readings GROUP BY k;
END;
