-- IN converts its candidates to the type of the value.
SET 'table.local-time-zone' = 'America/New_York';

CREATE TABLE events (
  id BIGINT,
  tiny TINYINT,
  qty INT,
  total BIGINT,
  finite DOUBLE,
  price DECIMAL(12, 2),
  wide DECIMAL(38, 10),
  ts TIMESTAMP(3),
  fine TIMESTAMP(9),
  instant TIMESTAMP_LTZ(3),
  birthday DATE
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  qty_1 BOOLEAN,
  qty_2 BOOLEAN,
  tiny_1 BOOLEAN,
  qty_3 BOOLEAN,
  qty_4 BOOLEAN,
  qty_5 BOOLEAN,
  price_1 BOOLEAN,
  price_2 BOOLEAN,
  price_3 BOOLEAN,
  price_4 BOOLEAN,
  qty_6 BOOLEAN,
  tiny_2 BOOLEAN,
  ts_1 BOOLEAN,
  instant_1 BOOLEAN,
  qty_7 BOOLEAN,
  birthday_1 BOOLEAN,
  ts_2 BOOLEAN,
  total_1 BOOLEAN,
  case_1 INT,
  qty_8 BOOLEAN,
  qty_9 BOOLEAN,
  qty_10 BOOLEAN,
  floor_1 TIMESTAMP_LTZ(3),
  hour_1 BIGINT,
  from_unixtime_1 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  qty IN (0, 1.5) AS qty_1,
  qty IN (1.5) AS qty_2,
  tiny IN (256, 300) AS tiny_1,
  qty IN (4294967297, 7) AS qty_3,
  qty IN (total, 5) AS qty_4,
  qty IN (price, finite) AS qty_5,
  price IN (1.499, 3.001) AS price_1,
  price IN (1.5E0, 3E0) AS price_2,
  price IN (wide, 2) AS price_3,
  price IN (99999999999999, 3) AS price_4,
  qty IN (1E0, 3.5E0) AS qty_6,
  tiny NOT IN (1.9, -5.5) AS tiny_2,
  ts IN (TIMESTAMP '2024-01-01 00:00:00.000001', fine) AS ts_1,
  instant IN (TIMESTAMP '2024-03-10 03:00:00') AS instant_1,
  qty IN ('1', '3') AS qty_7,
  birthday IN ('2024-02-29', '2021-01-01') AS birthday_1,
  ts IN (fine, instant) AS ts_2,
  total IN (1.5, 55.5) AS total_1,
  CASE qty WHEN 1.5 THEN 1 WHEN 3.0 THEN 2 END AS case_1,
  qty BETWEEN 0.5 AND 3.5 AS qty_8,
  qty = 1.5 OR qty = 3 AS qty_9,
  qty > 0.5 AND qty < 1.5 AS qty_10,
  FLOOR(CAST(ts AS TIMESTAMP_LTZ(3)) TO DAY) AS floor_1,
  HOUR(CAST(ts AS TIMESTAMP_LTZ(3))) AS hour_1,
  FROM_UNIXTIME(CAST(qty AS BIGINT) * 20) AS from_unixtime_1
FROM events;
