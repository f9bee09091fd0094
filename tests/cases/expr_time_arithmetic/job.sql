-- Intervals, TIMESTAMPADD and TIMESTAMPDIFF.
SET 'table.local-time-zone' = 'America/New_York';

CREATE TABLE events (
  id BIGINT,
  qty INT,
  pos INT,
  ts TIMESTAMP(3),
  fine TIMESTAMP(9),
  instant TIMESTAMP_LTZ(3),
  birthday DATE,
  clock TIME(0)
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  fine_1 TIMESTAMP(9),
  instant_1 TIMESTAMP_LTZ(3),
  instant_2 TIMESTAMP_LTZ(3),
  birthday_1 DATE,
  birthday_2 DATE,
  clock_1 TIME(0),
  fine_2 TIMESTAMP(9),
  interval_1 TIMESTAMP(9),
  timestampadd_1 TIMESTAMP(9),
  timestampadd_2 TIMESTAMP(9),
  timestampadd_3 TIMESTAMP_LTZ(3),
  timestampadd_4 DATE,
  timestampadd_5 TIMESTAMP(6),
  timestampadd_6 TIMESTAMP(9),
  timestampdiff_1 INT,
  timestampdiff_2 INT,
  timestampdiff_3 INT,
  timestampdiff_4 INT,
  timestampdiff_5 INT,
  timestampdiff_6 INT,
  timestampdiff_7 INT,
  timestampdiff_8 INT,
  timestampdiff_9 INT
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  fine - INTERVAL '1-1' YEAR TO MONTH AS fine_1,
  instant + INTERVAL '1' DAY AS instant_1,
  instant + INTERVAL '1' MONTH AS instant_2,
  birthday + INTERVAL '1' MONTH AS birthday_1,
  birthday + INTERVAL '2' DAY AS birthday_2,
  clock + INTERVAL '90' MINUTE AS clock_1,
  fine + pos * INTERVAL '1' SECOND AS fine_2,
  INTERVAL '1' HOUR + fine AS interval_1,
  TIMESTAMPADD(WEEK, pos, fine) AS timestampadd_1,
  TIMESTAMPADD(QUARTER, pos, fine) AS timestampadd_2,
  TIMESTAMPADD(HOUR, pos, instant) AS timestampadd_3,
  TIMESTAMPADD(DAY, 3, birthday) AS timestampadd_4,
  TIMESTAMPADD(MINUTE, 3, birthday) AS timestampadd_5,
  TIMESTAMPADD(SECOND, qty, fine) AS timestampadd_6,
  TIMESTAMPDIFF(YEAR, ts, fine) AS timestampdiff_1,
  TIMESTAMPDIFF(QUARTER, ts, fine) AS timestampdiff_2,
  TIMESTAMPDIFF(MONTH, fine, ts) AS timestampdiff_3,
  TIMESTAMPDIFF(MONTH, birthday, ts) AS timestampdiff_4,
  TIMESTAMPDIFF(WEEK, ts, fine) AS timestampdiff_5,
  TIMESTAMPDIFF(DAY, birthday, DATE '2024-03-01') AS timestampdiff_6,
  TIMESTAMPDIFF(HOUR, ts, fine) AS timestampdiff_7,
  TIMESTAMPDIFF(SECOND, ts, fine) AS timestampdiff_8,
  TIMESTAMPDIFF(MINUTE, instant, TO_TIMESTAMP_LTZ(0, 3)) AS timestampdiff_9
FROM events;
