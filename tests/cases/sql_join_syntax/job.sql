-- USING, IN, NOT IN, comma joins, computed keys and outer joins that WHERE makes inner.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id BIGINT,
  tag STRING,
  qty INT,
  score DOUBLE,
  ratio FLOAT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE others (
  ts TIMESTAMP(3),
  id BIGINT,
  tag STRING,
  qty INT,
  score DOUBLE,
  ratio FLOAT,
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/others', 'format'='json');

CREATE VIEW tumbled AS SELECT * FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND));
CREATE VIEW other_tumbled AS SELECT * FROM TABLE(TUMBLE(TABLE others, DESCRIPTOR(ts), INTERVAL '10' SECOND));

CREATE TABLE using_columns (window_end TIMESTAMP(3), tag STRING, left_id BIGINT, right_id BIGINT)
WITH ('connector'='filesystem', 'path'='output/using_columns', 'format'='json');
CREATE TABLE in_subquery (id BIGINT)
WITH ('connector'='filesystem', 'path'='output/in_subquery', 'format'='json');
CREATE TABLE not_in_subquery (id BIGINT)
WITH ('connector'='filesystem', 'path'='output/not_in_subquery', 'format'='json');
CREATE TABLE comma_join (left_id BIGINT, right_id BIGINT)
WITH ('connector'='filesystem', 'path'='output/comma_join', 'format'='json');
CREATE TABLE simplified (left_id BIGINT, right_id BIGINT)
WITH ('connector'='filesystem', 'path'='output/simplified', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO using_columns
SELECT window_end, tag, l.id, r.id FROM tumbled l FULL JOIN other_tumbled r USING (window_start, window_end, tag);

INSERT INTO in_subquery
SELECT id FROM tumbled l WHERE qty IN (SELECT qty FROM other_tumbled r WHERE l.window_start = r.window_start AND l.window_end = r.window_end AND r.tag = 'a');

INSERT INTO not_in_subquery
SELECT id FROM tumbled l
WHERE qty NOT IN (SELECT qty FROM other_tumbled r WHERE l.window_start = r.window_start AND l.window_end = r.window_end AND r.tag = 'a');

INSERT INTO comma_join
SELECT l.id, r.id FROM events l, others r
WHERE l.qty + 1 = r.qty AND r.qty < 4 AND r.ts > l.ts - INTERVAL '3' SECOND AND l.ts + INTERVAL '2' SECOND >= r.ts;

INSERT INTO simplified
SELECT l.id, r.id FROM events l
LEFT JOIN others r ON l.tag = r.tag AND l.ts BETWEEN r.ts - INTERVAL '4' SECOND AND r.ts WHERE r.qty > 1;

END;
