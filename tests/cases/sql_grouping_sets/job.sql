-- GROUPING SETS, ROLLUP, CUBE, GROUPING, key expressions and SELECT DISTINCT over windows.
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
CREATE VIEW hopped AS SELECT * FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND));

CREATE TABLE rolled_up (window_end TIMESTAMP(3), tag STRING, qty INT, mask BIGINT, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/rolled_up', 'format'='json');
CREATE TABLE cubed (window_end TIMESTAMP(3), tag STRING, qty INT, row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/cubed', 'format'='json');
CREATE TABLE listed (window_end TIMESTAMP(3), tag STRING, parity INT, row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/listed', 'format'='json');
CREATE TABLE distinct_tags (window_start TIMESTAMP(3), window_end TIMESTAMP(3), tag STRING)
WITH ('connector'='filesystem', 'path'='output/distinct_tags', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO rolled_up
SELECT window_end, tag, qty, GROUPING(tag, qty), SUM(score) FROM hopped GROUP BY window_start, window_end, ROLLUP (tag, qty);

INSERT INTO cubed
SELECT window_end, tag, qty, COUNT(qty) FROM tumbled GROUP BY window_start, window_end, CUBE (tag, qty) HAVING qty IS NULL;

INSERT INTO listed
SELECT window_end, tag, MOD(qty, 2) + 1, COUNT(*) FROM tumbled
GROUP BY window_start, window_end, GROUPING SETS ((tag), (MOD(qty, 2)), ());

INSERT INTO distinct_tags
SELECT DISTINCT window_start, window_end, tag FROM hopped;

END;
