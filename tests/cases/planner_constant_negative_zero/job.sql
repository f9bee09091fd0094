-- A constant expression becomes a literal, which has no -0.0. A column that a filter equates with a literal is constant.
CREATE TABLE t (id BIGINT, ts TIMESTAMP(3), x DOUBLE, y DOUBLE, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE VIEW zeros AS SELECT * FROM t WHERE x = 0;

CREATE TABLE filtered (id BIGINT, a DOUBLE, b DOUBLE, c DOUBLE, printed STRING, d DOUBLE, e FLOAT)
WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered SELECT id, -x, x * -3, (-x) * y, CAST(-x AS STRING), CEIL(x - 0.5), CAST(-x AS FLOAT) FROM zeros;

CREATE TABLE literals (id BIGINT, a DOUBLE, b DOUBLE, c DOUBLE, printed STRING, d ARRAY<DOUBLE>)
WITH ('connector'='filesystem', 'path'='output/literals', 'format'='json');
INSERT INTO literals SELECT id, -ABS(0e0), CEIL(-0.5e0) * y, CAST('-0.0' AS DOUBLE), CAST(-ABS(0e0) AS STRING), ARRAY[-ABS(0e0)] FROM t;

CREATE TABLE merged (id BIGINT, a DOUBLE, printed STRING, b ARRAY<DOUBLE>)
WITH ('connector'='filesystem', 'path'='output/merged', 'format'='json');
INSERT INTO merged SELECT id, negated, CAST(negated AS STRING), ARRAY[negated] FROM (SELECT id, -x AS negated FROM zeros);

CREATE TABLE nonzero (id BIGINT, a DOUBLE, b DOUBLE)
WITH ('connector'='filesystem', 'path'='output/nonzero', 'format'='json');
INSERT INTO nonzero SELECT id, y * 0, -CAST(id - 1 AS DOUBLE) FROM t WHERE y = -2 AND id = 1;

CREATE TABLE above_over (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/above_over', 'format'='json');
INSERT INTO above_over SELECT id, -low FROM (
  SELECT id, MIN(x) OVER (PARTITION BY id ORDER BY ts ROWS 5 PRECEDING) AS low FROM t) WHERE low = 0;

CREATE TABLE grouped (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');
INSERT INTO grouped SELECT id, -x FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
WHERE x = 0 GROUP BY id, x, window_start, window_end;

CREATE TABLE windowed (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/windowed', 'format'='json');
INSERT INTO windowed SELECT id, -x FROM TABLE(TUMBLE(TABLE zeros, DESCRIPTOR(ts), INTERVAL '1' MINUTE));

CREATE TABLE argument (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/argument', 'format'='json');
INSERT INTO argument SELECT id, MIN(-x) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
WHERE x = 0 GROUP BY id, window_start, window_end;

CREATE TABLE united (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/united', 'format'='json');
INSERT INTO united SELECT id, -x FROM (SELECT id, x FROM t UNION ALL SELECT id + 10, x FROM t) WHERE x = 0;

CREATE TABLE joined (id BIGINT, a DOUBLE)
WITH ('connector'='filesystem', 'path'='output/joined', 'format'='json');
INSERT INTO joined SELECT l.id, -l.x FROM t l JOIN t r ON l.id = r.id AND l.ts BETWEEN r.ts AND r.ts + INTERVAL '1' SECOND WHERE l.x = 0;
