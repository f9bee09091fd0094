-- A CSV DATE is normalized in the Julian calendar before 1582-10-15.
CREATE TABLE events (id INT, event_date DATE)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='csv');

CREATE TABLE results (id INT, event_date DATE)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT id, event_date FROM events;
