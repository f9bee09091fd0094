-- The sample variance of one NOT NULL value is -1, except for DECIMAL.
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

CREATE TABLE results (window_end TIMESTAMP(3), a INT, b DOUBLE, c DECIMAL(38, 6), d INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO results
SELECT window_end, VAR_SAMP(COALESCE(qty, 0)), STDDEV_SAMP(COALESCE(score, 0E0)),
  VAR_SAMP(COALESCE(qty, 0.5)), VAR_SAMP(qty)
FROM tumbled GROUP BY window_start, window_end, tag;

END;
