-- Eras, weeks, quarters, narrow names, optional sections and offsets in both pattern dialects.
SET 'table.local-time-zone' = 'America/St_Johns';
CREATE TABLE events (
  id BIGINT,
  local_time TIMESTAMP(3),
  seconds_since_epoch BIGINT
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  result_0 STRING,
  result_1 STRING,
  result_2 STRING,
  result_3 STRING,
  result_4 STRING,
  result_5 STRING,
  result_6 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  DATE_FORMAT(local_time, 'G GGGG GGGGG Y YY YYYY w ww W F'),
  DATE_FORMAT(local_time, 'Q QQQ QQQQ QQQQQ q qq qqq qqqq L LL LLL LLLL LLLLL MMMMM'),
  DATE_FORMAT(local_time, 'EEEEE e ee eee eeee eeeee c ccc cccc'),
  DATE_FORMAT(local_time, 'A n N g AAAAAAAAAA yyyy[-MM[-dd]]'),
  FROM_UNIXTIME(seconds_since_epoch, 'G Y YY YYYY w ww W F D DDDD u L LLL LLLL MMMMM EEEEE aa ddd yyyyy'),
  FROM_UNIXTIME(seconds_since_epoch, 'Z ZZZZ X XX XXX'),
  DATE_FORMAT(CAST(local_time AS STRING), 'YYYY-ww Z XXX')
FROM events;
