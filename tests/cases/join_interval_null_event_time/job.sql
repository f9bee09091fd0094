-- An interval join reads a NULL event time as the start of 1970.
CREATE TABLE events (
  ts TIMESTAMP(3),
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE others (
  ts TIMESTAMP(3),
  id INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/others', 'format'='json');

CREATE TABLE results (
  left_id INT,
  right_id INT
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT l.id, r.id FROM events l FULL JOIN others r
ON l.id = r.id AND l.ts BETWEEN r.ts - INTERVAL '2' SECOND AND r.ts + INTERVAL '2' SECOND;
