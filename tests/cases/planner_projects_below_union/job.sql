-- A projection runs below UNION ALL, so it sees the digits that the union would drop.
CREATE TABLE events (id BIGINT, ts TIMESTAMP(3))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id BIGINT, ts TIMESTAMP(6))
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT id, ts FROM (SELECT id, ts FROM events UNION ALL SELECT id + 1, ts FROM events);
