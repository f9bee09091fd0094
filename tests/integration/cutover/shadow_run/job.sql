-- A shadow run with every kind of difference from stock Flink.
CREATE TABLE event (
  id BIGINT, account STRING, amount BIGINT, score DOUBLE, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/event', 'format' = 'csv');

CREATE VIEW counts AS
SELECT window_time AS event_time, account, COUNT(*) AS event_count
FROM TABLE(TUMBLE(TABLE event, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, window_time, account;

CREATE TABLE totals (window_start TIMESTAMP(3), window_end TIMESTAMP(3), account STRING, event_count BIGINT, amount BIGINT, score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/totals', 'format' = 'json');
CREATE TABLE sliding (window_start TIMESTAMP(3), window_end TIMESTAMP(3), account STRING, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/sliding', 'format' = 'json');
CREATE TABLE sessions (window_start TIMESTAMP(3), window_end TIMESTAMP(3), account STRING, event_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/sessions', 'format' = 'json');
CREATE TABLE largest (window_start TIMESTAMP(3), window_end TIMESTAMP(3), id BIGINT, amount BIGINT, row_num BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/largest', 'format' = 'json');
CREATE TABLE shifted (window_start TIMESTAMP(3), window_end TIMESTAMP(3), account STRING, event_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/shifted', 'format' = 'json');
CREATE TABLE peaks (window_start TIMESTAMP(3), window_end TIMESTAMP(3), account STRING, peak_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/peaks', 'format' = 'json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO totals
SELECT window_start, window_end, account, COUNT(*), SUM(amount), SUM(score)
FROM TABLE(TUMBLE(TABLE event, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, account;

INSERT INTO sliding
SELECT window_start, window_end, account, SUM(amount)
FROM TABLE(HOP(TABLE event, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '30' SECOND))
GROUP BY window_start, window_end, account;

INSERT INTO sessions
SELECT window_start, window_end, account, COUNT(*)
FROM TABLE(SESSION(TABLE event PARTITION BY account, DESCRIPTOR(event_time), INTERVAL '2' SECOND))
GROUP BY window_start, window_end, account;

INSERT INTO largest
SELECT window_start, window_end, id, amount, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY amount DESC) AS row_num
  FROM TABLE(TUMBLE(TABLE event, DESCRIPTOR(event_time), INTERVAL '10' SECOND)))
WHERE row_num <= 2;

INSERT INTO shifted
SELECT window_start, window_end, account, COUNT(*)
FROM TABLE(TUMBLE(TABLE event, DESCRIPTOR(event_time), INTERVAL '10' SECOND, INTERVAL '7' SECOND))
GROUP BY window_start, window_end, account;

INSERT INTO peaks
SELECT window_start, window_end, account, MAX(event_count)
FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
GROUP BY window_start, window_end, account;

END;
