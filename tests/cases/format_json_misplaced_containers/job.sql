-- With ignore-parse-errors, Flink takes the content of an object or array in a scalar column for fields.
CREATE TABLE events (id INT, a INT, flag BOOLEAN, r ROW<x INT, y INT>, l ARRAY<INT>, b INT)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'json.ignore-parse-errors'='true');

CREATE TABLE results (id INT, a INT, flag BOOLEAN, r ROW<x INT, y INT>, l ARRAY<INT>, b INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
