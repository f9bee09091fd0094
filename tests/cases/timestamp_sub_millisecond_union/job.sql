-- Timestamps of precision 3 or less lose their sub-millisecond digits in UNION ALL.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE united (
  id INT,
  ts TIMESTAMP(3),
  coarse TIMESTAMP(3),
  fine TIMESTAMP(6),
  nested ROW<moment TIMESTAMP(3)>
) WITH ('connector'='filesystem', 'path'='output/united', 'format'='json');

INSERT INTO united
SELECT id, ts, coarse, fine, nested FROM events WHERE id < 2
UNION ALL SELECT id + 10, ts, coarse, fine, nested FROM events;
