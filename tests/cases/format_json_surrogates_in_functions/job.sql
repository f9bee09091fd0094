-- Which string functions keep an unpaired surrogate of their argument.
CREATE TABLE events (word STRING)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (r0 STRING, r1 STRING, r2 STRING, r3 STRING, r4 STRING, r5 STRING, r6 STRING, r7 STRING, r8 STRING, r9 STRING, r10 STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT
  word || 'x',
  REPLACE(word, 'a', 'x'),
  LPAD(word, 9, '*'),
  OVERLAY(word PLACING 'x' FROM 1),
  SPLIT_INDEX(word, ',', 0),
  INITCAP(word),
  REPEAT(word, 2),
  TRANSLATE(word, 'a', 'x'),
  GREATEST(word, ' '),
  TRIM(word),
  REGEXP_EXTRACT(word, ',(.*)', 1)
FROM events;
