-- The rewrite that the refusal of tests/refused_cases/not_null_in_list_exceeds_decimal_precision names.
CREATE TABLE payment (id INT, d DECIMAL(4,2), n DECIMAL(4,2) NOT NULL)
WITH ('connector'='filesystem', 'path'='input/payment', 'format'='json');
CREATE TABLE results (id INT, b BOOLEAN) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT id, n IN (10) FROM payment;
