-- A filter that compares a column with itself, directly or through a subquery, on NULL and NaN.
CREATE TABLE events (id INT, quantity INT, price DOUBLE)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW copies AS SELECT id, quantity, quantity AS quantity_copy, price, price AS price_copy FROM events;

CREATE TABLE direct_integer (id INT)
WITH ('connector'='filesystem', 'path'='output/direct_integer', 'format'='json');

CREATE TABLE direct_double (id INT)
WITH ('connector'='filesystem', 'path'='output/direct_double', 'format'='json');

CREATE TABLE copied_integer (id INT)
WITH ('connector'='filesystem', 'path'='output/copied_integer', 'format'='json');

CREATE TABLE copied_double (id INT)
WITH ('connector'='filesystem', 'path'='output/copied_double', 'format'='json');

CREATE TABLE copied_at_least (id INT)
WITH ('connector'='filesystem', 'path'='output/copied_at_least', 'format'='json');

CREATE TABLE copied_at_most (id INT)
WITH ('connector'='filesystem', 'path'='output/copied_at_most', 'format'='json');

CREATE TABLE copied_unequal (id INT)
WITH ('connector'='filesystem', 'path'='output/copied_unequal', 'format'='json');

INSERT INTO direct_integer SELECT id FROM events WHERE quantity = quantity;
INSERT INTO direct_double SELECT id FROM events WHERE price = price;
INSERT INTO copied_integer SELECT id FROM copies WHERE quantity = quantity_copy;
INSERT INTO copied_double SELECT id FROM copies WHERE price = price_copy;
INSERT INTO copied_at_least SELECT id FROM copies WHERE id > 1 AND quantity >= quantity_copy;
INSERT INTO copied_at_most SELECT id FROM copies WHERE price <= price_copy;
INSERT INTO copied_unequal SELECT id FROM copies WHERE price <> price_copy;
