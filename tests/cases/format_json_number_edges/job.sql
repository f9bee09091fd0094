-- Limits of the integer types, fractions in them, FLOAT rounding and malformed numbers.
CREATE TABLE events (id INT, t TINYINT, s SMALLINT, i INT, b BIGINT, f FLOAT, d DOUBLE, m DECIMAL(38, 10))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'json.ignore-parse-errors'='true');

CREATE TABLE results (id INT, t TINYINT, s SMALLINT, i INT, b BIGINT, f FLOAT, d DOUBLE, m DECIMAL(38, 10))
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
