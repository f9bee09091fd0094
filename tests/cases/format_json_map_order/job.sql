-- A decoded MAP is printed in the order of Java's HashMap.
CREATE TABLE events (id INT, tags MAP<STRING, INT>)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id INT, tags MAP<STRING, INT>)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
