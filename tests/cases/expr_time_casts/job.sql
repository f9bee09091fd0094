-- Casts between dates, times, timestamps and text in a zone with daylight saving time.
SET 'table.local-time-zone' = 'America/New_York';

CREATE TABLE events (
  id BIGINT,
  moment STRING,
  ts TIMESTAMP(3),
  fine TIMESTAMP(9),
  instant TIMESTAMP_LTZ(3),
  birthday DATE,
  clock TIME(0)
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  try_cast_1 TIMESTAMP(6),
  try_cast_2 TIMESTAMP_LTZ(3),
  try_cast_3 DATE,
  try_cast_4 TIME(0),
  cast_1 TIMESTAMP(0),
  cast_2 TIMESTAMP(3),
  cast_3 TIMESTAMP(6),
  cast_4 TIMESTAMP(9),
  cast_5 TIMESTAMP_LTZ(3),
  cast_6 TIMESTAMP(1),
  cast_7 DATE,
  cast_8 DATE,
  cast_9 TIME(0),
  cast_10 TIMESTAMP(3),
  cast_11 TIMESTAMP_LTZ(3),
  cast_12 TIMESTAMP(3),
  cast_13 STRING,
  cast_14 STRING,
  ts_1 BOOLEAN,
  ts_2 BOOLEAN,
  instant_1 BOOLEAN,
  fine_1 BOOLEAN,
  ts_3 BOOLEAN,
  ts_4 BOOLEAN,
  birthday_1 BOOLEAN,
  birthday_2 BOOLEAN,
  instant_2 BOOLEAN,
  clock_1 BOOLEAN,
  birthday_3 BOOLEAN
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  TRY_CAST(moment AS TIMESTAMP(6)) AS try_cast_1,
  TRY_CAST(moment AS TIMESTAMP_LTZ(3)) AS try_cast_2,
  TRY_CAST(moment AS DATE) AS try_cast_3,
  TRY_CAST(moment AS TIME) AS try_cast_4,
  CAST(ts AS TIMESTAMP(0)) AS cast_1,
  CAST(fine AS TIMESTAMP(3)) AS cast_2,
  CAST(fine AS TIMESTAMP(6)) AS cast_3,
  CAST(ts AS TIMESTAMP(9)) AS cast_4,
  CAST(ts AS TIMESTAMP_LTZ(3)) AS cast_5,
  CAST(instant AS TIMESTAMP(1)) AS cast_6,
  CAST(ts AS DATE) AS cast_7,
  CAST(instant AS DATE) AS cast_8,
  CAST(instant AS TIME) AS cast_9,
  CAST(birthday AS TIMESTAMP(3)) AS cast_10,
  CAST(birthday AS TIMESTAMP_LTZ(3)) AS cast_11,
  CAST(clock AS TIMESTAMP(3)) AS cast_12,
  CAST(fine AS STRING) AS cast_13,
  CAST(clock AS STRING) AS cast_14,
  ts < instant AS ts_1,
  ts = instant AS ts_2,
  instant = ts AS instant_1,
  fine >= instant AS fine_1,
  ts = fine AS ts_3,
  ts > '2024-01-01 00:00:00' AS ts_4,
  birthday = '2024-02-29' AS birthday_1,
  birthday >= '2021-01-01' AS birthday_2,
  instant > TIMESTAMP '2024-03-10 02:30:00' AS instant_2,
  clock > TIME '12:00:00' AS clock_1,
  birthday IN (DATE '2024-02-29', DATE '2021-01-01') AS birthday_3
FROM events;
