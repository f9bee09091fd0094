-- LIKE with constant and computed patterns.
CREATE TABLE events (
  id BIGINT,
  word STRING,
  part STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  word_1 BOOLEAN,
  word_2 BOOLEAN,
  word_3 BOOLEAN,
  word_4 BOOLEAN,
  word_5 BOOLEAN,
  word_6 BOOLEAN,
  word_7 BOOLEAN,
  word_8 BOOLEAN,
  word_9 BOOLEAN,
  word_10 BOOLEAN,
  word_11 BOOLEAN,
  word_12 BOOLEAN,
  word_13 BOOLEAN,
  word_14 BOOLEAN,
  word_15 BOOLEAN,
  word_16 BOOLEAN,
  word_17 BOOLEAN,
  word_18 BOOLEAN
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  word LIKE '' AS word_1,
  word LIKE '%' AS word_2,
  word LIKE 'a%b%c' AS word_3,
  word LIKE '%b_' AS word_4,
  word LIKE '___z' AS word_5,
  word LIKE '%😀%' AS word_6,
  word LIKE 'a\b' AS word_7,
  word LIKE 'a\%b\_c' AS word_8,
  word LIKE 'a\%%' AS word_9,
  word LIKE 'a\\_' AS word_10,
  word LIKE '%!_%' ESCAPE '!' AS word_11,
  word LIKE 'a\%%' ESCAPE '\' AS word_12,
  word LIKE '%\_c' ESCAPE '\' AS word_13,
  word LIKE part AS word_14,
  word NOT LIKE 'a%a' AS word_15,
  word LIKE '%a_%a%' AS word_16,
  word LIKE 'Stra_e' AS word_17,
  word LIKE '%ß%e' AS word_18
FROM events;
