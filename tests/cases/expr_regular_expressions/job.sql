-- Java's regular expression syntax.
CREATE TABLE events (
  id BIGINT,
  pos INT,
  word STRING,
  part STRING,
  digits STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  regexp_1 BOOLEAN,
  regexp_2 BOOLEAN,
  regexp_3 BOOLEAN,
  regexp_4 BOOLEAN,
  regexp_5 BOOLEAN,
  regexp_6 BOOLEAN,
  regexp_extract_1 STRING,
  regexp_extract_2 STRING,
  regexp_extract_3 STRING,
  regexp_extract_4 STRING,
  regexp_replace_1 STRING,
  regexp_replace_2 STRING,
  regexp_replace_3 STRING,
  regexp_replace_4 STRING,
  regexp_replace_5 STRING,
  regexp_count_1 INT,
  regexp_instr_1 INT,
  regexp_substr_1 STRING,
  array_join_1 STRING,
  array_join_2 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  REGEXP(word, '^a.$') AS regexp_1,
  REGEXP(word, '') AS regexp_2,
  REGEXP(word, '(?i)STRASSE|WORLD') AS regexp_3,
  REGEXP(word, '(?i)àé') AS regexp_4,
  REGEXP(word, '\p{Lu}\p{Alpha}') AS regexp_5,
  REGEXP(word, 'a\sb') AS regexp_6,
  REGEXP_EXTRACT(word, '(\d+)(x)?', pos) AS regexp_extract_1,
  REGEXP_EXTRACT(word, '\b\w+\b') AS regexp_extract_2,
  REGEXP_EXTRACT(word, '(?<head>.)\1', 1) AS regexp_extract_3,
  REGEXP_EXTRACT(word, '[^\x00-\x7f]{2,}') AS regexp_extract_4,
  REGEXP_REPLACE(word, '[a-c,]+?', '$0') AS regexp_replace_1,
  REGEXP_REPLACE(digits, '\d*', '-') AS regexp_replace_2,
  REGEXP_REPLACE(word, '(?m)$', '#') AS regexp_replace_3,
  REGEXP_REPLACE(word, '\Q%b\E|(?<=o)\u0031', part) AS regexp_replace_4,
  REGEXP_REPLACE(word, '\W', '') AS regexp_replace_5,
  REGEXP_COUNT(word, '[aeiou]') AS regexp_count_1,
  REGEXP_INSTR(word, 'z|b') AS regexp_instr_1,
  REGEXP_SUBSTR(word, '[a-z]{3}') AS regexp_substr_1,
  ARRAY_JOIN(REGEXP_EXTRACT_ALL(word, '([a-z]+)(\d)?', 2), '|', '-') AS array_join_1,
  ARRAY_JOIN(REGEXP_EXTRACT_ALL(word, '([a-z])'), '|') AS array_join_2
FROM events;
