-- WITH, QUALIFY, named window arguments, column lists, declared lengths and a cast event time.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id BIGINT,
  tag STRING,
  qty INT,
  score DOUBLE,
  ratio FLOAT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW tumbled AS SELECT * FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND));

CREATE TABLE qualified (id BIGINT)
WITH ('connector'='filesystem', 'path'='output/qualified', 'format'='json');
CREATE TABLE named (window_end TIMESTAMP(3), row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/named', 'format'='json');
CREATE TABLE listed (tag STRING, qty BIGINT, id BIGINT)
WITH ('connector'='filesystem', 'path'='output/listed', 'format'='json');
CREATE TABLE lengths (trimmed VARCHAR(2), padded STRING, constant CHAR(3))
WITH ('connector'='filesystem', 'path'='output/lengths', 'format'='json');
CREATE TABLE cast_time (id BIGINT)
WITH ('connector'='filesystem', 'path'='output/cast_time', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO qualified
SELECT id FROM tumbled QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY score DESC) < 3;

INSERT INTO named
WITH positive (ts, amount) AS (SELECT ts, qty FROM events WHERE qty > 1)
SELECT window_end, COUNT(amount)
FROM HOP(DATA => TABLE positive, TIMECOL => DESCRIPTOR(ts), SLIDE => INTERVAL '0.5' SECOND, SIZE => INTERVAL '2' SECOND)
GROUP BY window_start, window_end;

INSERT INTO listed (id, qty)
SELECT id, qty FROM events;

INSERT INTO lengths
SELECT CAST(score AS STRING), CAST(tag AS CHAR(3)), 'x' FROM events;

INSERT INTO cast_time
SELECT id FROM (
  SELECT id, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY CAST(window_time AS TIMESTAMP(3)) DESC) AS row_num
  FROM tumbled)
WHERE row_num = 1;

END;
