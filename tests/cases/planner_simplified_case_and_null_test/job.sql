-- Flink's simplifier ignores NaN when it compares a CASE with one of its results, and DECIMAL overflow in IS NULL once
-- an aggregate has absorbed the window function.
CREATE TABLE t (id BIGINT, ts TIMESTAMP(3), k INT, f FLOAT, d DOUBLE, big DECIMAL(38, 2), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/t', 'format' = 'json');
CREATE VIEW v AS SELECT id, ts, k, big * 0.25 AS e FROM t;

CREATE TABLE null_test (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/null_test', 'format' = 'json');
CREATE TABLE null_test_under_cube (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/null_test_under_cube', 'format' = 'json');
CREATE TABLE null_test_in_filter_clause (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/null_test_in_filter_clause', 'format' = 'json');
CREATE TABLE null_test_without_aggregate (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/null_test_without_aggregate', 'format' = 'json');
CREATE TABLE case_not_equal (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/case_not_equal', 'format' = 'json');
CREATE TABLE case_selected (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/case_selected', 'format' = 'json');
CREATE TABLE case_equal (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/case_equal', 'format' = 'json');
CREATE TABLE case_at_least (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/case_at_least', 'format' = 'json');
CREATE TABLE case_in_filter_clause (total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/case_in_filter_clause', 'format' = 'json');

EXECUTE STATEMENT SET BEGIN
INSERT INTO null_test
SELECT SUM(id)
FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '10' SECOND)) WHERE e IS NULL
GROUP BY window_start, window_end;
INSERT INTO null_test_under_cube
SELECT SUM(id)
FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '10' SECOND)) WHERE e / 7 IS NULL
GROUP BY window_start, window_end, CUBE (k);
INSERT INTO null_test_in_filter_clause
SELECT SUM(id) FILTER (WHERE e IS NULL)
FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
INSERT INTO null_test_without_aggregate
SELECT id
FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '10' SECOND)) WHERE e IS NULL;
INSERT INTO case_not_equal
SELECT id FROM t WHERE NULLIF(f, d) <> f;
INSERT INTO case_selected
SELECT CASE WHEN NULLIF(f, d) <> f THEN id ELSE -id END FROM t;
INSERT INTO case_equal
SELECT id FROM t WHERE NULLIF(d, f) = d;
INSERT INTO case_at_least
SELECT id FROM t WHERE d >= CASE WHEN id > 1 THEN d ELSE 7e0 END;
INSERT INTO case_in_filter_clause
SELECT SUM(id) FILTER (WHERE NULLIF(f, d) <> f)
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
END;
