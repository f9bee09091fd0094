-- IS NULL over operators that overflow or fail, and nested rounding.
CREATE TABLE events (
  id BIGINT,
  qty INT,
  pos INT,
  wide DECIMAL(38, 10),
  word STRING,
  part STRING,
  ts TIMESTAMP(3)
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  mod_1 BOOLEAN,
  wide_1 BOOLEAN,
  abs_1 BOOLEAN,
  floor_1 BOOLEAN,
  qty_1 BOOLEAN,
  round_1 BOOLEAN,
  case_1 DECIMAL(38, 6),
  ifnull_1 DECIMAL(38, 6),
  trim_1 BOOLEAN,
  substring_1 BOOLEAN,
  greatest_1 BOOLEAN,
  floor_2 TIMESTAMP(3),
  floor_3 TIMESTAMP(3),
  ceil_1 TIMESTAMP(3)
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  MOD(wide * wide, 2) IS NULL AS mod_1,
  (wide * wide > 0) IS NULL AS wide_1,
  ABS(wide * wide) IS NULL AS abs_1,
  FLOOR(wide * wide) IS NULL AS floor_1,
  (qty / pos) IS NULL AS qty_1,
  ROUND(wide * wide, 1) IS NULL AS round_1,
  CASE WHEN wide * wide IS NULL THEN 1 ELSE wide * wide END AS case_1,
  IFNULL(wide * wide, 0) AS ifnull_1,
  TRIM(part FROM word) IS NULL AS trim_1,
  (SUBSTRING(word, 1, pos) || 'a') IS NULL AS substring_1,
  GREATEST(qty, pos) IS NULL AS greatest_1,
  FLOOR(FLOOR(ts TO DAY) TO QUARTER) AS floor_2,
  FLOOR(FLOOR(ts TO QUARTER) TO YEAR) AS floor_3,
  CEIL(CEIL(ts TO MONTH) TO QUARTER) AS ceil_1
FROM events;
