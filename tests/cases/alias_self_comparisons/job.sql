-- Two aliases of one column are equal when NULL only if Flink cannot move the filter into the operator below.
CREATE TABLE a (k INT, n INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/a', 'format'='json');
CREATE TABLE b (k INT, n INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/b', 'format'='json');

CREATE TABLE scanned (k INT)
  WITH ('connector'='filesystem', 'path'='output/scanned', 'format'='json');
INSERT INTO scanned SELECT k FROM (
  SELECT k, n AS p, n AS q FROM a)
  WHERE p = q;

CREATE TABLE filtered (k INT)
  WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered SELECT k FROM (
  SELECT k, n AS p, n AS q FROM a WHERE k > 0)
  WHERE p = q;

CREATE TABLE trivially_filtered (k INT)
  WITH ('connector'='filesystem', 'path'='output/trivially_filtered', 'format'='json');
INSERT INTO trivially_filtered SELECT k FROM (
  SELECT k, n AS p, n AS q FROM a WHERE 1 = 1)
  WHERE p = q;

CREATE TABLE united (k INT)
  WITH ('connector'='filesystem', 'path'='output/united', 'format'='json');
INSERT INTO united SELECT k FROM (
  SELECT k, n AS p, n AS q FROM (SELECT * FROM a UNION ALL SELECT * FROM b))
  WHERE p = q;

CREATE TABLE joined (k INT)
  WITH ('connector'='filesystem', 'path'='output/joined', 'format'='json');
INSERT INTO joined SELECT k FROM (
  SELECT k, n AS p, n AS q FROM (SELECT a.k, a.n FROM a JOIN b ON a.k = b.k))
  WHERE p <= q;

CREATE TABLE padded (k INT)
  WITH ('connector'='filesystem', 'path'='output/padded', 'format'='json');
INSERT INTO padded SELECT k FROM (
  SELECT k, n AS p, n AS q FROM (SELECT a.k, b.n FROM a LEFT JOIN b
    ON a.k = b.k AND a.ts BETWEEN b.ts - INTERVAL '9' SECOND AND b.ts + INTERVAL '9' SECOND))
  WHERE p = q;

CREATE TABLE windowed (k INT)
  WITH ('connector'='filesystem', 'path'='output/windowed', 'format'='json');
INSERT INTO windowed SELECT k FROM (
  SELECT k, n AS p, n AS q FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE)))
  WHERE p = q;

CREATE TABLE grouped (k INT)
  WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');
INSERT INTO grouped SELECT k FROM (
  SELECT k, n AS p, n AS q FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
    GROUP BY k, n, window_start, window_end)
  WHERE p = q;

CREATE TABLE deduplicated (k INT)
  WITH ('connector'='filesystem', 'path'='output/deduplicated', 'format'='json');
INSERT INTO deduplicated SELECT k FROM (
  SELECT k, n AS p, n AS q FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) AS row_num FROM a)
    WHERE row_num = 1)
  WHERE p = q;

CREATE TABLE aggregated (k INT)
  WITH ('connector'='filesystem', 'path'='output/aggregated', 'format'='json');
INSERT INTO aggregated SELECT k FROM (
  SELECT k, MAX(n) AS p, MAX(n) AS q FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
    GROUP BY k, window_start, window_end)
  WHERE p = q;

CREATE TABLE filtered_above (k INT)
  WITH ('connector'='filesystem', 'path'='output/filtered_above', 'format'='json');
INSERT INTO filtered_above SELECT k FROM (
  SELECT * FROM (SELECT k, n AS p, n AS q FROM a) WHERE k > 0)
  WHERE p = q;

CREATE TABLE both_sides (k INT)
  WITH ('connector'='filesystem', 'path'='output/both_sides', 'format'='json');
INSERT INTO both_sides SELECT k FROM (
  SELECT a.k, a.n AS p, a.n AS q, b.n AS other_n FROM a JOIN b ON a.k = b.k)
  WHERE (p = q OR other_n > 9) AND k > 0;

CREATE TABLE rolled_up (k INT)
  WITH ('connector'='filesystem', 'path'='output/rolled_up', 'format'='json');
INSERT INTO rolled_up SELECT p FROM (
  SELECT n AS p, n AS q FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
    GROUP BY window_start, window_end, ROLLUP(n))
  WHERE p = q;
