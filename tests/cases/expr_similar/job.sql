-- SIMILAR TO, in which Flink leaves . and ^ their meaning in a regular expression.
CREATE TABLE events (
  id BIGINT,
  text STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  result_0 BOOLEAN,
  result_1 BOOLEAN,
  result_2 BOOLEAN,
  result_3 BOOLEAN,
  result_4 BOOLEAN,
  result_5 BOOLEAN,
  result_6 BOOLEAN,
  result_7 BOOLEAN,
  result_8 BOOLEAN,
  result_9 BOOLEAN,
  result_10 BOOLEAN,
  result_11 BOOLEAN,
  result_12 BOOLEAN
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  text SIMILAR TO 'abc',
  text NOT SIMILAR TO '%(b|d)%',
  text SIMILAR TO 'a_c|x+',
  text SIMILAR TO 'a.c',
  text SIMILAR TO '[a-c]{2,3}[^0-9]?',
  text SIMILAR TO '[[:ALPHA:][:digit:]]*',
  text SIMILAR TO '%[[:SPACE:]]%',
  text SIMILAR TO '%[[:WHITESPACE:]]%',
  text SIMILAR TO 'a#%c|a##c|a#+c' ESCAPE '#',
  text SIMILAR TO 'a$c|a\c',
  text SIMILAR TO '^a%',
  text SIMILAR TO '',
  text SIMILAR TO '%'
FROM events;
