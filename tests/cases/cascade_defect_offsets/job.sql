-- TUMBLE, HOP and CUMULATE with positive and negative offsets each feed a second window, and lose no row.
CREATE TABLE events (
  ts TIMESTAMP(3),
  tag STRING,
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE tumble_positive (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/tumble_positive', 'format'='json');

CREATE TABLE tumble_negative (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/tumble_negative', 'format'='json');

CREATE TABLE hop_positive (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/hop_positive', 'format'='json');

CREATE TABLE hop_negative (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/hop_negative', 'format'='json');

CREATE TABLE cumulate_positive (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/cumulate_positive', 'format'='json');

CREATE TABLE cumulate_negative (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  tag STRING,
  window_count BIGINT,
  row_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/cumulate_negative', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO tumble_positive
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '3' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '3' SECOND))
GROUP BY window_start, window_end, tag;

INSERT INTO tumble_negative
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '-2' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '-2' SECOND))
GROUP BY window_start, window_end, tag;

INSERT INTO hop_positive
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '10' SECOND, INTERVAL '3' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '3' SECOND))
GROUP BY window_start, window_end, tag;

INSERT INTO hop_negative
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '10' SECOND, INTERVAL '-2' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '-2' SECOND))
GROUP BY window_start, window_end, tag;

INSERT INTO cumulate_positive
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND, INTERVAL '3' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '3' SECOND))
GROUP BY window_start, window_end, tag;

INSERT INTO cumulate_negative
WITH first_windows AS (
  SELECT window_time AS ts, tag, COUNT(*) AS row_count
  FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND, INTERVAL '-2' SECOND))
  GROUP BY window_start, window_end, window_time, tag)
SELECT window_start, window_end, tag, COUNT(*), SUM(row_count)
FROM TABLE(TUMBLE(TABLE first_windows, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '-2' SECOND))
GROUP BY window_start, window_end, tag;

END;
