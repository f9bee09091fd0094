-- Where FLOAT meets DOUBLE, Flink often takes the type of the first operand.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  single FLOAT,
  wide DOUBLE,
  big BIGINT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id INT,
  c0 STRING,
  c1 STRING,
  c2 STRING,
  c3 STRING,
  c4 STRING,
  c5 STRING,
  c6 STRING,
  c7 STRING,
  c8 STRING,
  c9 STRING,
  c10 STRING,
  c11 STRING,
  c12 STRING,
  c13 STRING,
  c14 STRING,
  c15 STRING,
  c16 STRING,
  c17 STRING,
  c18 STRING,
  c19 STRING,
  c20 STRING,
  c21 STRING,
  c22 STRING,
  c23 STRING,
  c24 STRING,
  c25 STRING,
  c26 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

CREATE TABLE float_first (
  number DOUBLE
) WITH ('connector'='filesystem', 'path'='output/float_first', 'format'='json');

CREATE TABLE double_first (
  number DOUBLE
) WITH ('connector'='filesystem', 'path'='output/double_first', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO results
SELECT id,
  CAST(single + wide AS STRING),
  CAST(wide + single AS STRING),
  CAST(single * wide AS STRING),
  CAST(single / wide AS STRING),
  CAST(CASE WHEN id = 0 THEN single ELSE wide END AS STRING),
  CAST(CASE WHEN id = 0 THEN wide ELSE single END AS STRING),
  CAST(COALESCE(single, wide) AS STRING),
  CAST(COALESCE(wide, single) AS STRING),
  CAST(IF(id = 0, single, wide) AS STRING),
  CAST(IFNULL(single, wide) AS STRING),
  CAST(NULLIF(single, wide) AS STRING),
  CAST(GREATEST(single, wide) AS STRING),
  CAST(ARRAY[single, wide][2] AS STRING),
  CAST(single + big AS STRING),
  CAST(single * 0.1E0 AS STRING),
  CAST(single = wide AS STRING),
  CAST(wide = single AS STRING),
  CAST(single <> wide AS STRING),
  CAST(wide <> single AS STRING),
  CAST(single < wide AS STRING),
  CAST(single > wide AS STRING),
  CAST(wide >= single AS STRING),
  CAST(single IS DISTINCT FROM wide AS STRING),
  CAST(single IN (wide, 7E0) AS STRING),
  CAST(single BETWEEN wide AND wide AS STRING),
  CAST(single = 0.1E0 AS STRING),
  CAST(single = big AS STRING)
FROM events;

INSERT INTO float_first
SELECT single FROM events UNION ALL SELECT wide FROM events;

INSERT INTO double_first
SELECT wide FROM events UNION ALL SELECT single FROM events;

END;
