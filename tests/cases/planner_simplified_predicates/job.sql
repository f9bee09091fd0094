-- Predicates that the planner simplifies, also across query levels, on NULL, NaN and a DECIMAL overflow.
CREATE TABLE events (ts TIMESTAMP(3), id INT, qty INT, score DOUBLE, price DECIMAL(38, 2), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW derived AS SELECT id, score < 10 AS is_small, price * price AS product FROM events;

CREATE TABLE nested_self_comparison (id INT)
WITH ('connector'='filesystem', 'path'='output/nested_self_comparison', 'format'='json');
INSERT INTO nested_self_comparison SELECT id FROM events WHERE qty = qty OR id > 9;

CREATE TABLE computed_self_comparison (id INT)
WITH ('connector'='filesystem', 'path'='output/computed_self_comparison', 'format'='json');
INSERT INTO computed_self_comparison SELECT id FROM events WHERE qty + 1 = qty + 1;

CREATE TABLE rounded_comparison (id INT)
WITH ('connector'='filesystem', 'path'='output/rounded_comparison', 'format'='json');
INSERT INTO rounded_comparison SELECT id FROM events WHERE ROUND(price, 3) = price;

CREATE TABLE key_self_comparison (qty INT)
WITH ('connector'='filesystem', 'path'='output/key_self_comparison', 'format'='json');
INSERT INTO key_self_comparison SELECT qty FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, qty HAVING qty = qty;

CREATE TABLE aggregate_self_comparison (id INT)
WITH ('connector'='filesystem', 'path'='output/aggregate_self_comparison', 'format'='json');
INSERT INTO aggregate_self_comparison SELECT id FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, id HAVING MAX(qty) >= MAX(qty);

CREATE TABLE false_test (id INT)
WITH ('connector'='filesystem', 'path'='output/false_test', 'format'='json');
INSERT INTO false_test SELECT id FROM events WHERE (score < 10) IS FALSE;

CREATE TABLE false_test_in_filter (total BIGINT)
WITH ('connector'='filesystem', 'path'='output/false_test_in_filter', 'format'='json');
INSERT INTO false_test_in_filter SELECT COUNT(*) FILTER (WHERE (score < 10) IS FALSE)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end;

CREATE TABLE false_test_in_case (id INT, choice INT)
WITH ('connector'='filesystem', 'path'='output/false_test_in_case', 'format'='json');
INSERT INTO false_test_in_case SELECT id, CASE WHEN (score < 10) IS FALSE THEN 1 ELSE 0 END FROM events;

CREATE TABLE false_test_in_nullable_filter (total BIGINT)
WITH ('connector'='filesystem', 'path'='output/false_test_in_nullable_filter', 'format'='json');
INSERT INTO false_test_in_nullable_filter SELECT COUNT(*) FILTER (WHERE (score < 10) IS FALSE AND id >= 0)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end;

CREATE TABLE overflowing_variance (id INT)
WITH ('connector'='filesystem', 'path'='output/overflowing_variance', 'format'='json');
INSERT INTO overflowing_variance SELECT id FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, id HAVING VAR_POP(CAST(id * 10000000000000000.0 + qty AS DECIMAL(24, 6))) IS NULL;

CREATE TABLE selected_self_comparison (id INT)
WITH ('connector'='filesystem', 'path'='output/selected_self_comparison', 'format'='json');
INSERT INTO selected_self_comparison SELECT id FROM (SELECT id, score >= score AS is_same FROM events) WHERE is_same;

CREATE TABLE negated_column (id INT)
WITH ('connector'='filesystem', 'path'='output/negated_column', 'format'='json');
INSERT INTO negated_column SELECT id FROM derived WHERE NOT is_small;

CREATE TABLE derived_tests (id INT, is_large BOOLEAN, is_missing BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/derived_tests', 'format'='json');
INSERT INTO derived_tests SELECT id, NOT is_small, product IS NULL FROM derived;

CREATE TABLE decimal_distinctness (id INT, is_fraction BOOLEAN, has_changed BOOLEAN, is_absent BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/decimal_distinctness', 'format'='json');
INSERT INTO decimal_distinctness 
SELECT id, price IS DISTINCT FROM FLOOR(price), price IS DISTINCT FROM CAST(price AS DECIMAL(30, 10)),
  price * price IS NOT DISTINCT FROM NULLIF(price, price) FROM events;

CREATE TABLE selected_branch (ts TIMESTAMP(3))
WITH ('connector'='filesystem', 'path'='output/selected_branch', 'format'='json');
INSERT INTO selected_branch SELECT ts FROM (
  SELECT 'a' AS origin, ts FROM events UNION ALL SELECT 'b', ts FROM events) WHERE origin = 'a';
