-- The column k makes Flink cast every column for the sink. That removes the cast to VARCHAR(4).
CREATE TABLE events (d DOUBLE, f FLOAT, n BIGINT, m DECIMAL(10, 3))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (k BIGINT, s STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT 1, CAST(d AS VARCHAR(4)) FROM events;
