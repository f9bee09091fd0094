-- Impossible days, midnight, empty fractions and signed years; what Flink rejects becomes NULL.
CREATE TABLE events (id INT, ts TIMESTAMP(9), instant TIMESTAMP_LTZ(9), d DATE, t TIME)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'json.ignore-parse-errors'='true', 'json.timestamp-format.standard'='ISO-8601');

CREATE TABLE results (id INT, ts TIMESTAMP(9), instant TIMESTAMP_LTZ(9), d DATE, t TIME)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
