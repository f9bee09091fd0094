-- Escapes, space after quotes, a trailing delimiter, extra fields, lists, lenient dates and blank lines.
CREATE TABLE events (id INT, word STRING, d DATE, t TIME(0), l ARRAY<INT>, r ROW<x INT, y STRING>, m DECIMAL(5, 2))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='csv', 'csv.ignore-parse-errors'='true', 'csv.escape-character'='\');

CREATE TABLE results (id INT, word STRING, d DATE, t TIME(0), l ARRAY<INT>, r ROW<x INT, y STRING>, m DECIMAL(5, 2))
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
