-- Aggregates that share a combiner. Merged as the terms of one OR, their filters would treat NaN differently.
CREATE TABLE t (id BIGINT, ts TIMESTAMP(3), k INT, f FLOAT, d DOUBLE, big DECIMAL(38, 2), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/t', 'format' = 'json');

CREATE TABLE zero (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/zero', 'format' = 'json');
CREATE TABLE at_least_half (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/at_least_half', 'format' = 'json');

EXECUTE STATEMENT SET BEGIN
INSERT INTO zero
SELECT SUM(id)
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND)) WHERE d = 0
GROUP BY window_start, window_end;
INSERT INTO at_least_half
SELECT SUM(id)
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND)) WHERE d >= 0.5
GROUP BY window_start, window_end;
END;
