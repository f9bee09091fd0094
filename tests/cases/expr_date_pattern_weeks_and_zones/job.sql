-- Week-based years, zones, nanoseconds, padding and day periods. 'YYYY' with a month and a day is a common mistake.
SET 'table.local-time-zone' = 'Europe/Berlin';
CREATE TABLE events (text STRING) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (text STRING, results ARRAY<STRING>)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT text, ARRAY[
  CAST(TO_TIMESTAMP(text, 'MM/dd') AS STRING),
  CAST(TO_TIMESTAMP(text, 'YYYY-dd-MM HH:mm:ss') AS STRING),
  CAST(TO_TIMESTAMP(text, 'YYYY-MM-dd HH:mm:ss') AS STRING),
  CAST(TO_TIMESTAMP(text, 'YYYYMMddHHmmss') AS STRING),
  CAST(TO_TIMESTAMP(text, 'EEE YY-MM-dd') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss z') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss zzzz') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss VV') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss O') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss OOOO') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy-MM-dd HH:mm:ss ZZZZ') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy/MM/dd HH:mm:ss.n') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy/MM/dd HH:mm:ss.nnnnnnnnn') AS STRING),
  CAST(TO_TIMESTAMP(text, 'yyyy MMM ppd ppH:mm') AS STRING),
  CAST(UNIX_TIMESTAMP(text, 'YYYY-MM-dd HH:mm:ss') AS STRING),
  CAST(UNIX_TIMESTAMP(text, 'YYYY-''W''ww-EEE') AS STRING),
  CAST(UNIX_TIMESTAMP(text, 'YYYY-''W''ww') AS STRING),
  DATE_FORMAT(TO_TIMESTAMP(text, 'yyyy MMM ppd ppH:mm'), 'ppd pppHH pph:mm B BBBB BBBBB')]
FROM events;
