-- An IN list with an integer that exceeds the precision of a NOT NULL DECIMAL is FALSE for a value without a match.
CREATE TABLE payment (id INT, d DECIMAL(4,2), n DECIMAL(4,2) NOT NULL)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE results (id INT, b BOOLEAN) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, n IN (10,100) FROM payment;
