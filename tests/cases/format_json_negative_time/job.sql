-- A timestamp before 1970 gives a negative TIME, which the JSON sink cannot write.
CREATE TABLE events (event_time TIMESTAMP(3))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (time_of_day TIME)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT CAST(event_time AS TIME) FROM events;
