-- Text that does not match the pattern of TO_TIMESTAMP may have signed fields.
CREATE TABLE events (
  id BIGINT,
  text STRING
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (
  id BIGINT,
  result_0 TIMESTAMP(3)
) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT
  id,
  TO_TIMESTAMP(text, 'yyyy/MM/dd')
FROM events;
