-- The NULL of an overflow or of LAG becomes a placeholder in a NOT NULL column, unless the sink casts any column.
CREATE TABLE a (id INT NOT NULL, t INT, u STRING NOT NULL, s STRING, d DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE lags (id INT, a INT, b INT, c INT, e BOOLEAN, f STRING, g DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/lags', 'format' = 'json');
CREATE TABLE cast_lags (id BIGINT, a INT, b INT, c INT, e BOOLEAN, f STRING, g DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/cast_lags', 'format' = 'json');
CREATE TABLE overflows (id INT, a DOUBLE, b DOUBLE, c STRING, e STRING, f BOOLEAN, g INT)
WITH ('connector' = 'filesystem', 'path' = 'output/overflows', 'format' = 'json');
CREATE TABLE cast_overflows (id BIGINT, a DOUBLE, b DOUBLE, c STRING, e STRING, f BOOLEAN, g INT)
WITH ('connector' = 'filesystem', 'path' = 'output/cast_overflows', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO lags SELECT id, LAG(t, 1, 0) OVER w, t - LAG(t, 1, 0) OVER w, LAG(t, 1, 0) OVER w + 10, LAG(t, 1, 0) OVER w < 0, UPPER(LAG(s, 1, 'none') OVER w),
  LAG(d, 1, 0E0) OVER w FROM a WINDOW w AS (ORDER BY ts);
INSERT INTO cast_lags SELECT id, LAG(t, 1, 0) OVER w, t - LAG(t, 1, 0) OVER w, LAG(t, 1, 0) OVER w + 10, LAG(t, 1, 0) OVER w < 0, UPPER(LAG(s, 1, 'none') OVER w),
  LAG(d, 1, 0E0) OVER w FROM a WINDOW w AS (ORDER BY ts);
INSERT INTO overflows SELECT id, CAST(id * 30 AS DECIMAL(4, 2)) * d, CAST(id * 30 AS DECIMAL(4, 2)) * 2E0, CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS STRING),
  TRY_CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS STRING), CAST(id * 30 AS DECIMAL(4, 2)) > 1, CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS INT) + t FROM a;
INSERT INTO cast_overflows SELECT id, CAST(id * 30 AS DECIMAL(4, 2)) * d, CAST(id * 30 AS DECIMAL(4, 2)) * 2E0, CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS STRING),
  TRY_CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS STRING), CAST(id * 30 AS DECIMAL(4, 2)) > 1, CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS INT) + t FROM a;
END;
