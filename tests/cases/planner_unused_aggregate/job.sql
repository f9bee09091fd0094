-- Removing an unused aggregate with a computed argument makes each window fold its own rows.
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

CREATE TABLE attached (window_end TIMESTAMP(3), total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/attached', 'format'='json');
CREATE TABLE sliced (window_end TIMESTAMP(3), total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/sliced', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO attached
SELECT window_end, total FROM (
  SELECT window_end, SUM(score) AS total, MAX(qty + 1) FROM hopped GROUP BY window_start, window_end);

INSERT INTO sliced
SELECT window_end, total FROM (
  SELECT window_end, SUM(score) AS total, MAX(qty) FROM hopped GROUP BY window_start, window_end);

END;
