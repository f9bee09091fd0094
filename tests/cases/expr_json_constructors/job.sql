-- JSON_OBJECT, JSON_ARRAY and JSON_STRING of every type that Flink converts.
CREATE TABLE events (
  id BIGINT,
  text STRING,
  amount DECIMAL(20, 8),
  ratio DOUBLE,
  small FLOAT,
  flag BOOLEAN,
  local_time TIMESTAMP(3),
  instant TIMESTAMP_LTZ(3),
  data BYTES,
  tags ARRAY<STRING>,
  labels MAP<STRING, INT>,
  nested ROW<z INT, a STRING>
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
  result_7 STRING,
  result_8 STRING,
  result_9 STRING,
  result_10 STRING,
  result_11 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  JSON_ARRAY(amount, ratio, small),
  JSON_OBJECT('text' VALUE text, KEY 'id' VALUE id, 'Flag' VALUE flag),
  JSON_OBJECT('a' VALUE id, 'a' VALUE text, 'b' VALUE flag ABSENT ON NULL),
  JSON_ARRAY(local_time, instant, data NULL ON NULL),
  JSON_OBJECT('tags' VALUE tags, 'labels' VALUE labels, 'nested' VALUE nested),
  JSON_OBJECT('o' VALUE JSON_OBJECT('k' VALUE 1), 'a' VALUE JSON_ARRAY(id, JSON_ARRAY()), 's' VALUE JSON_STRING(tags), 'q' VALUE JSON_QUERY(text, '$')),
  JSON_OBJECT(),
  JSON_STRING(text),
  JSON_STRING(amount),
  JSON_STRING(ratio),
  JSON_STRING(JSON_ARRAY(id)),
  JSON_ARRAY(1.50, 'a', CAST(NULL AS INT))
FROM events;
