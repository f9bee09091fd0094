-- An unpaired surrogate survives being copied to a JSON sink, and becomes '?' once the string is serialized.
CREATE TABLE events (
  id BIGINT,
  word STRING,
  detail ROW<note STRING, score INT>,
  tags ARRAY<STRING>,
  labels MAP<STRING, STRING>,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE copied (
  id BIGINT,
  word STRING,
  detail ROW<note STRING, score INT>,
  tags ARRAY<STRING>,
  labels MAP<STRING, STRING>
) WITH ('connector'='filesystem', 'path'='output/copied', 'format'='json');

CREATE TABLE selected (
  id BIGINT,
  note STRING,
  tag STRING,
  label STRING,
  chosen STRING,
  coalesced STRING,
  conditional STRING,
  defaulted STRING,
  wrapped ARRAY<STRING>,
  concatenated STRING,
  uppercase STRING,
  prefix STRING,
  lowercase STRING
) WITH ('connector'='filesystem', 'path'='output/selected', 'format'='json');

CREATE TABLE assigned (id BIGINT, word STRING)
WITH ('connector'='filesystem', 'path'='output/assigned', 'format'='json');

CREATE TABLE united (id BIGINT, word STRING)
WITH ('connector'='filesystem', 'path'='output/united', 'format'='json');

CREATE TABLE grouped (word STRING, row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/grouped', 'format'='json');

INSERT INTO copied SELECT id, word, detail, tags, labels FROM events;

INSERT INTO selected
SELECT id, detail.note, tags[1], labels['name'], CASE WHEN id < 3 THEN word ELSE detail.note END,
  COALESCE(word, detail.note), IF(id < 3, word, detail.note), IFNULL(word, detail.note), ARRAY[word],
  CONCAT(word, '!'), UPPER(word), SUBSTRING(word, 1, 2), LOWER(word)
FROM events;

INSERT INTO assigned
SELECT id, word FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '5' SECOND, INTERVAL '10' SECOND));

INSERT INTO united SELECT id, word FROM events WHERE id < 3 UNION ALL SELECT id, detail.note FROM events WHERE id >= 3;

INSERT INTO grouped
SELECT word, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, word;
