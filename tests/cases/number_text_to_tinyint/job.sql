-- Flink removes the cast to STRING, so a number beyond the range of TINYINT does not fail the job.
CREATE TABLE events (n INT)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
CREATE TABLE results (narrow_number TINYINT) WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT CAST(CAST(n AS STRING) AS TINYINT) FROM events;
