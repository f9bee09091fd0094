-- A string comparison uses UTF-16 order below an aggregate and UTF-8 order above it.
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

CREATE TABLE moved_below (window_end TIMESTAMP(3), tag STRING)
WITH ('connector'='filesystem', 'path'='output/moved_below', 'format'='json');
CREATE TABLE kept_above (window_end TIMESTAMP(3), tag STRING, is_greater BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/kept_above', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO moved_below
SELECT window_end, tag FROM tumbled GROUP BY window_start, window_end, tag HAVING tag > 'Ａ';

INSERT INTO kept_above
SELECT window_end, tag, tag > 'Ａ' FROM tumbled GROUP BY window_start, window_end, tag;

END;
