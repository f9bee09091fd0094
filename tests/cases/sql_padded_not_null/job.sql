-- Outer joins and grouping sets make NOT NULL columns nullable.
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
CREATE VIEW small AS SELECT window_start, window_end, tag, COUNT(*) AS n FROM tumbled WHERE qty = 1 GROUP BY window_start, window_end, tag;
CREATE VIEW big AS SELECT window_start, window_end, tag, COUNT(*) AS n FROM tumbled WHERE qty = 4 GROUP BY window_start, window_end, tag;

CREATE TABLE joined (left_count BIGINT, right_count BIGINT, is_right_only BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/joined', 'format'='json');
CREATE TABLE rolled_up (band STRING, row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/rolled_up', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO joined
SELECT COALESCE(l.n, 0), COALESCE(r.n, 0), l.window_end IS NULL FROM small l FULL JOIN big r
ON l.window_start = r.window_start AND l.window_end = r.window_end AND l.tag = r.tag;

INSERT INTO rolled_up
SELECT COALESCE(CASE WHEN qty > 2 THEN 'high' ELSE 'low' END, 'all'), COUNT(*) FROM tumbled
GROUP BY window_start, window_end, ROLLUP (CASE WHEN qty > 2 THEN 'high' ELSE 'low' END);

END;
