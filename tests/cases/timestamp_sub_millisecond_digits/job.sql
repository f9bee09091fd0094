-- Timestamps of precision 3 or less lose their sub-millisecond digits in a stateful operator, but not in a projection.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE projected (
  id INT,
  ts TIMESTAMP(3),
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>
) WITH ('connector'='filesystem', 'path'='output/projected', 'format'='json');

CREATE TABLE assigned (
  id INT,
  ts TIMESTAMP(3),
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>
) WITH ('connector'='filesystem', 'path'='output/assigned', 'format'='json');

CREATE TABLE grouped (
  coarse TIMESTAMP(3),
  row_count BIGINT,
  first_fine TIMESTAMP(6)
) WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');

CREATE TABLE extremes (
  last_coarse TIMESTAMP(3),
  coarse_count BIGINT,
  fine_count BIGINT
) WITH ('connector'='filesystem', 'path'='output/extremes', 'format'='json');

CREATE TABLE ranked (
  id INT,
  ts TIMESTAMP(3),
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>
) WITH ('connector'='filesystem', 'path'='output/ranked', 'format'='json');

CREATE TABLE deduplicated (
  id INT,
  ts TIMESTAMP(3),
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>
) WITH ('connector'='filesystem', 'path'='output/deduplicated', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO projected
SELECT id, ts, coarse, fine, nested FROM events;

INSERT INTO assigned
SELECT id, ts, coarse, fine, nested FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND));

INSERT INTO grouped
SELECT coarse, COUNT(*), MIN(fine) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, coarse;

INSERT INTO extremes
SELECT MAX(coarse), COUNT(DISTINCT coarse), COUNT(DISTINCT fine) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;

INSERT INTO ranked
SELECT id, ts, coarse, fine, nested FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY coarse DESC) AS row_rank
  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)))
WHERE row_rank <= 2;

INSERT INTO deduplicated
SELECT id, ts, coarse, fine, nested FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY coarse ORDER BY ts) AS row_rank FROM events)
WHERE row_rank = 1;

END;
