-- PARSE_URL on valid and malformed URLs.
CREATE TABLE events (
  id BIGINT,
  url STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  parse_url_1 STRING,
  parse_url_2 STRING,
  parse_url_3 STRING,
  parse_url_4 STRING,
  parse_url_5 STRING,
  parse_url_6 STRING,
  parse_url_7 STRING,
  parse_url_8 STRING,
  parse_url_9 STRING,
  parse_url_10 STRING
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  PARSE_URL(url, 'HOST') AS parse_url_1,
  PARSE_URL(url, 'PATH') AS parse_url_2,
  PARSE_URL(url, 'QUERY') AS parse_url_3,
  PARSE_URL(url, 'REF') AS parse_url_4,
  PARSE_URL(url, 'PROTOCOL') AS parse_url_5,
  PARSE_URL(url, 'FILE') AS parse_url_6,
  PARSE_URL(url, 'AUTHORITY') AS parse_url_7,
  PARSE_URL(url, 'USERINFO') AS parse_url_8,
  PARSE_URL(url, 'QUERY', 'x') AS parse_url_9,
  PARSE_URL(url, 'QUERY', 'y') AS parse_url_10
FROM events;
