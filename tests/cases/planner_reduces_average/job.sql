-- AVG becomes SUM / COUNT, without any variance, where that saves Flink an aggregate call.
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

CREATE TABLE reduced_int (window_end TIMESTAMP(3), a INT, b INT, c BIGINT)
WITH ('connector'='filesystem', 'path'='output/reduced_int', 'format'='json');
CREATE TABLE reduced_float (window_end TIMESTAMP(3), a FLOAT, b FLOAT, c BIGINT)
WITH ('connector'='filesystem', 'path'='output/reduced_float', 'format'='json');
CREATE TABLE kept (window_end TIMESTAMP(3), a INT, b INT, c BIGINT)
WITH ('connector'='filesystem', 'path'='output/kept', 'format'='json');
CREATE TABLE not_null (window_end TIMESTAMP(3), a INT, b INT, c BIGINT)
WITH ('connector'='filesystem', 'path'='output/not_null', 'format'='json');
CREATE TABLE pruned_variance (window_end TIMESTAMP(3), a INT)
WITH ('connector'='filesystem', 'path'='output/pruned_variance', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO reduced_int
SELECT window_end, AVG(qty), SUM(qty), COUNT(qty) FROM tumbled GROUP BY window_start, window_end;

INSERT INTO reduced_float
SELECT window_end, AVG(ratio), SUM(ratio), COUNT(ratio) FROM tumbled WHERE id > 0 GROUP BY window_start, window_end;

INSERT INTO kept
SELECT window_end, AVG(qty), SUM(qty), COUNT(*) FROM tumbled WHERE id > 1 GROUP BY window_start, window_end;

INSERT INTO not_null
SELECT window_end, AVG(COALESCE(qty, 0)), SUM(COALESCE(qty, 0)), COUNT(*) FROM tumbled WHERE id > 2 GROUP BY window_start, window_end;

INSERT INTO pruned_variance
SELECT window_end, a FROM (
  SELECT window_end, AVG(qty) AS a, VAR_POP(score) AS b FROM tumbled WHERE id > 3 GROUP BY window_start, window_end);

END;
