-- With ignore-parse-errors, Flink reads on after a syntax error inside a declared field.
CREATE TABLE events (id INT, word STRING, point ROW<x DOUBLE, y STRING>, flags MAP<STRING, BOOLEAN>, tree STRING, qty INT)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'json.ignore-parse-errors'='true');

CREATE TABLE results (id INT, word STRING, point ROW<x DOUBLE, y STRING>, flags MAP<STRING, BOOLEAN>, tree STRING, qty INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT * FROM events;
