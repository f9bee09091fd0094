-- In a table with a DECIMAL column, an object read as STRING has its fractions printed as BigDecimal.
CREATE TABLE events (id INT, word STRING, price DECIMAL(5, 2))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (id INT, word STRING, price DECIMAL(5, 2))
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT * FROM events;
