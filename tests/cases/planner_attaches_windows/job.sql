-- A HAVING or an aggregate that reads a window column makes each window fold its own rows.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id BIGINT,
  tag STRING,
  qty INT,
  score DOUBLE,
  ratio FLOAT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW hopped AS SELECT * FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND));

CREATE TABLE having_window (window_end TIMESTAMP(3), total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/having_window', 'format'='json');
CREATE TABLE aggregates_window (window_end TIMESTAMP(3), total DOUBLE, first_id BIGINT)
WITH ('connector'='filesystem', 'path'='output/aggregates_window', 'format'='json');
CREATE TABLE counts_window (row_count BIGINT, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/counts_window', 'format'='json');
CREATE TABLE having_key (window_end TIMESTAMP(3), total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/having_key', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO having_window
SELECT window_end, SUM(score) FROM hopped GROUP BY window_start, window_end
HAVING window_start >= TIMESTAMP '2024-01-01 00:00:05';

INSERT INTO aggregates_window
SELECT MAX(window_end), SUM(score), FIRST_VALUE(id) FROM hopped GROUP BY window_start, window_end;

INSERT INTO counts_window
SELECT COUNT(window_end), SUM(score) FROM hopped GROUP BY window_start, window_end;

INSERT INTO having_key
SELECT window_end, SUM(score) FROM hopped GROUP BY window_start, window_end, tag HAVING tag > 'a';

END;
