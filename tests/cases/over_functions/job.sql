-- Every function of OVER in each frame, with NULL, overflow, signed zeros and NaN.
CREATE TABLE events (id INT, k INT, i INT, x DOUBLE, y DOUBLE, d DECIMAL(12, 2), s STRING, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE bounded_rows (id INT, a BIGINT, b BIGINT, c INT, d INT, e DOUBLE, f DOUBLE, g FLOAT, h DECIMAL(38, 6),
  i DOUBLE, j DOUBLE, k STRING, l STRING, m INT, n STRING, o DOUBLE, p DECIMAL(38, 6))
WITH ('connector'='filesystem', 'path'='output/bounded_rows', 'format'='json');
INSERT INTO bounded_rows
SELECT id, COUNT(i) OVER w, COUNT(DISTINCT y) OVER w, SUM(i) OVER w, AVG(i) OVER w, SUM(x) OVER w, SUM(DISTINCT x) OVER w,
  AVG(CAST(x AS FLOAT)) OVER w, AVG(d) OVER w, MIN(y) OVER w, MAX(y) OVER w, MAX(s) OVER w, FIRST_VALUE(s) OVER w,
  LAST_VALUE(i) OVER w, LISTAGG(s, '|') OVER w, STDDEV_SAMP(x) OVER w, VAR_POP(d) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts ROWS 2 PRECEDING);

CREATE TABLE bounded_range (id INT, a BIGINT, b BIGINT, c INT, d INT, e DOUBLE, f DOUBLE, g FLOAT, h DECIMAL(38, 6),
  i DOUBLE, j DOUBLE, k STRING, l STRING, m INT, n STRING, o DOUBLE, p DECIMAL(38, 6))
WITH ('connector'='filesystem', 'path'='output/bounded_range', 'format'='json');
INSERT INTO bounded_range
SELECT id, COUNT(i) OVER w, COUNT(DISTINCT y) OVER w, SUM(i) OVER w, AVG(i) OVER w, SUM(x) OVER w, SUM(DISTINCT x) OVER w,
  AVG(CAST(x AS FLOAT)) OVER w, AVG(d) OVER w, MIN(y) OVER w, MAX(y) OVER w, MAX(s) OVER w, FIRST_VALUE(s) OVER w,
  LAST_VALUE(i) OVER w, LISTAGG(s, '|') OVER w, STDDEV_SAMP(x) OVER w, VAR_POP(d) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '4' SECOND PRECEDING AND CURRENT ROW);

CREATE TABLE unbounded_rows (id INT, a BIGINT, b BIGINT, c INT, d INT, e DOUBLE, f DOUBLE, g FLOAT, h DECIMAL(38, 6),
  i DOUBLE, j DOUBLE, k STRING, l STRING, m INT, n STRING, o DOUBLE, p DECIMAL(38, 6))
WITH ('connector'='filesystem', 'path'='output/unbounded_rows', 'format'='json');
INSERT INTO unbounded_rows
SELECT id, COUNT(i) OVER w, COUNT(DISTINCT y) OVER w, SUM(i) OVER w, AVG(i) OVER w, SUM(x) OVER w, SUM(DISTINCT x) OVER w,
  AVG(CAST(x AS FLOAT)) OVER w, AVG(d) OVER w, MIN(y) OVER w, MAX(y) OVER w, MAX(s) OVER w, FIRST_VALUE(s) OVER w,
  LAST_VALUE(i) OVER w, LISTAGG(s, '|') OVER w, STDDEV_SAMP(x) OVER w, VAR_POP(d) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts ROWS UNBOUNDED PRECEDING);

CREATE TABLE unbounded_range (id INT, a BIGINT, b BIGINT, c INT, d INT, e DOUBLE, f DOUBLE, g FLOAT, h DECIMAL(38, 6),
  i DOUBLE, j DOUBLE, k STRING, l STRING, m INT, n STRING, o DOUBLE, p DECIMAL(38, 6))
WITH ('connector'='filesystem', 'path'='output/unbounded_range', 'format'='json');
INSERT INTO unbounded_range
SELECT id, COUNT(i) OVER w, COUNT(DISTINCT y) OVER w, SUM(i) OVER w, AVG(i) OVER w, SUM(x) OVER w, SUM(DISTINCT x) OVER w,
  AVG(CAST(x AS FLOAT)) OVER w, AVG(d) OVER w, MIN(y) OVER w, MAX(y) OVER w, MAX(s) OVER w, FIRST_VALUE(s) OVER w,
  LAST_VALUE(i) OVER w, LISTAGG(s, '|') OVER w, STDDEV_SAMP(x) OVER w, VAR_POP(d) OVER w
FROM events WINDOW w AS (PARTITION BY k ORDER BY ts);
