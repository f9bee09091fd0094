-- An integer in an IN list that exceeds the precision of the DECIMAL value matches no row.
CREATE TABLE payment (id INT, discount_percent DECIMAL(4, 2))
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE discounted (id INT) WITH ('connector'='filesystem', 'path'='output/discounted', 'format'='json');
INSERT INTO discounted SELECT id FROM payment WHERE discount_percent IN (10, 25, 50, 100, 200);
