-- Functions that build strings.
CREATE TABLE events (
  id BIGINT,
  small SMALLINT,
  pos INT,
  word STRING,
  part STRING,
  digits STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  concat_1 STRING,
  concat_ws_1 STRING,
  upper_1 STRING,
  lower_1 STRING,
  initcap_1 STRING,
  reverse_1 STRING,
  replace_1 STRING,
  replace_2 STRING,
  repeat_1 STRING,
  lpad_1 STRING,
  rpad_1 STRING,
  rpad_2 STRING,
  overlay_1 STRING,
  overlay_2 STRING,
  chr_1 STRING,
  translate_1 STRING,
  translate_2 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  CONCAT(word, part, '!') AS concat_1,
  CONCAT_WS(part, word, digits) AS concat_ws_1,
  UPPER(word) AS upper_1,
  LOWER(word) AS lower_1,
  INITCAP(word) AS initcap_1,
  REVERSE(word) AS reverse_1,
  REPLACE(word, NULLIF(part, ''), '<>') AS replace_1,
  REPLACE(part, '', '') AS replace_2,
  REPEAT(part, pos) AS repeat_1,
  LPAD(digits, pos, 'xy') AS lpad_1,
  RPAD(digits, pos, 'é') AS rpad_1,
  RPAD(word, 6, '') AS rpad_2,
  OVERLAY(digits PLACING 'xy' FROM pos) AS overlay_1,
  OVERLAY(digits PLACING part FROM 2 FOR pos) AS overlay_2,
  CHR(small) AS chr_1,
  TRANSLATE(word, 'a😀b', part) AS translate_1,
  TRANSLATE(word, part, 'XY') AS translate_2
FROM events;
