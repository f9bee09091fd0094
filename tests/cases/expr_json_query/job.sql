-- JSON_QUERY with its wrappers and fallbacks.
CREATE TABLE events (
  id BIGINT,
  document STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  result_0 STRING,
  result_1 STRING,
  result_2 STRING,
  result_3 STRING,
  result_4 STRING,
  result_5 STRING,
  result_6 STRING,
  result_7 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  JSON_QUERY(document, '$'),
  JSON_QUERY(document, '$.a'),
  JSON_QUERY(document, '$.a' WITHOUT ARRAY WRAPPER),
  JSON_QUERY(document, '$.a' WITH CONDITIONAL ARRAY WRAPPER),
  JSON_QUERY(document, 'lax $.a' WITH UNCONDITIONAL WRAPPER),
  JSON_QUERY(document, 'lax $.a' EMPTY ARRAY ON EMPTY EMPTY OBJECT ON ERROR),
  JSON_QUERY(document, 'strict $.a' EMPTY ARRAY ON EMPTY EMPTY OBJECT ON ERROR),
  JSON_QUERY(document, '$.a' EMPTY OBJECT ON ERROR)
FROM events;
