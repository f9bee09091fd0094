-- Surrogate pairs, overlong UTF-8, raw control characters, Base64, and objects read as STRING.
CREATE TABLE events (id INT, word STRING, content BYTES)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'json.ignore-parse-errors'='true');

CREATE TABLE results (id INT, word STRING, content BYTES)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
