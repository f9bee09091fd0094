-- An IN list with integers that exceed the precision of a nullable DECIMAL is NULL for a value without a match.
CREATE TABLE payment (id INT, d DECIMAL(4,2), n DECIMAL(4,2) NOT NULL)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE results (id INT, b BOOLEAN) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, d IN (10,25,100,200) FROM payment;
