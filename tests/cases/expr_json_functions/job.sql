-- JSON_VALUE and JSON_EXISTS on valid and malformed documents.
CREATE TABLE events (
  id BIGINT,
  document STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  json_value_1 STRING,
  json_value_2 STRING,
  json_value_3 STRING,
  json_value_4 STRING,
  json_value_5 STRING,
  json_value_6 BOOLEAN,
  json_value_7 INT,
  json_value_8 DOUBLE,
  json_value_9 STRING,
  json_value_10 STRING,
  json_value_11 STRING,
  json_value_12 STRING,
  json_exists_1 BOOLEAN,
  json_exists_2 BOOLEAN
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  JSON_VALUE(document, '$.a') AS json_value_1,
  JSON_VALUE(document, '$') AS json_value_2,
  JSON_VALUE(document, '$.b.c') AS json_value_3,
  JSON_VALUE(document, '$.d[1]') AS json_value_4,
  JSON_VALUE(document, '$[0].a') AS json_value_5,
  JSON_VALUE(document, '$[''k y'']' RETURNING BOOLEAN) AS json_value_6,
  JSON_VALUE(document, '$.d[0]' RETURNING INTEGER) AS json_value_7,
  JSON_VALUE(document, '$.d[1]' RETURNING DOUBLE) AS json_value_8,
  JSON_VALUE(document, 'lax $.a' DEFAULT 'empty' ON EMPTY DEFAULT 'error' ON ERROR) AS json_value_9,
  JSON_VALUE(document, 'strict $.a' DEFAULT 'empty' ON EMPTY DEFAULT 'error' ON ERROR) AS json_value_10,
  JSON_VALUE(document, 'lax $.d[7].x' DEFAULT 'empty' ON EMPTY DEFAULT 'error' ON ERROR) AS json_value_11,
  JSON_VALUE(document, '$.d[7]' DEFAULT 'empty' ON EMPTY DEFAULT 'error' ON ERROR) AS json_value_12,
  JSON_EXISTS(document, '$.a') AS json_exists_1,
  JSON_EXISTS(document, 'lax $.d[2]') AS json_exists_2
FROM events;
