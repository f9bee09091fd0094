-- CSV output with a delimiter, an escape character and a NULL literal.
CREATE TABLE events (id INT, word STRING, l ARRAY<STRING>, m DECIMAL(7, 2), d DOUBLE, ts TIMESTAMP(3), flag BOOLEAN)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id INT, word STRING, l ARRAY<STRING>, m DECIMAL(7, 2), d DOUBLE, ts TIMESTAMP(3), flag BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='csv', 'csv.field-delimiter'=';', 'csv.escape-character'='\', 'csv.null-literal'='N/A');

INSERT INTO results SELECT * FROM events;
