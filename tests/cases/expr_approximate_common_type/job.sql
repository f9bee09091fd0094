-- Calcite takes the first of FLOAT and DOUBLE as their common type; Flink's own functions do not.
CREATE TABLE events (
  id BIGINT,
  flag BOOLEAN,
  qty INT,
  ratio FLOAT,
  score DOUBLE,
  finite DOUBLE,
  price DECIMAL(12, 2)
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  ratio_1 FLOAT,
  score_1 DOUBLE,
  ratio_2 FLOAT,
  ratio_3 DOUBLE,
  ratio_4 BOOLEAN,
  score_2 BOOLEAN,
  ratio_5 BOOLEAN,
  ratio_6 BOOLEAN,
  ratio_7 BOOLEAN,
  ratio_8 BOOLEAN,
  case_1 FLOAT,
  if_1 DOUBLE,
  if_2 FLOAT,
  coalesce_1 DOUBLE,
  greatest_1 DOUBLE,
  ratio_9 BOOLEAN,
  ratio_10 BOOLEAN,
  nullif_1 FLOAT,
  array_1 FLOAT,
  ifnull_1 FLOAT,
  case_2 DOUBLE,
  price_1 DOUBLE,
  ratio_11 BOOLEAN,
  price_2 BOOLEAN
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  ratio + score AS ratio_1,
  score + ratio AS score_1,
  ratio * 2E0 AS ratio_2,
  2E0 * ratio AS ratio_3,
  ratio = score AS ratio_4,
  score = ratio AS score_2,
  ratio = 1E-1 AS ratio_5,
  1E-1 = ratio AS ratio_6,
  ratio < score AS ratio_7,
  ratio > 1E-1 AS ratio_8,
  CASE WHEN flag THEN ratio ELSE score END AS case_1,
  IF(flag, score, ratio) AS if_1,
  IF(flag, ratio, score) AS if_2,
  COALESCE(ratio, score) AS coalesce_1,
  GREATEST(ratio, score) AS greatest_1,
  ratio BETWEEN 1E-1 AND score AS ratio_9,
  ratio IS DISTINCT FROM score AS ratio_10,
  NULLIF(ratio, score) AS nullif_1,
  ARRAY[ratio, score][2] AS array_1,
  IFNULL(price, ratio) AS ifnull_1,
  CASE WHEN flag THEN ratio WHEN qty > 0 THEN price ELSE 1 END AS case_2,
  price * ratio AS price_1,
  ratio IN (score, finite) AS ratio_11,
  price = ratio AS price_2
FROM events;
