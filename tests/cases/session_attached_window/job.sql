-- An aggregate and a Top-N over sessions that are already assigned.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id BIGINT,
  tag STRING,
  qty INT,
  score DOUBLE,
  ratio FLOAT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW sessions AS SELECT * FROM TABLE(SESSION(TABLE events PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '3' SECOND));

CREATE TABLE filtered (window_end TIMESTAMP(3), tag STRING, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
CREATE TABLE ranked (window_end TIMESTAMP(3), id BIGINT, row_num BIGINT)
WITH ('connector'='filesystem', 'path'='output/ranked', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO filtered
SELECT window_end, tag, SUM(score) FROM sessions WHERE ts > window_start GROUP BY window_start, window_end, tag;

INSERT INTO ranked
SELECT window_end, id, row_num FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, tag ORDER BY score) AS row_num FROM sessions)
WHERE row_num <= 2;

END;
