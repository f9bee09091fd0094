-- Flink removes a filter that is always true, so two aliases are equal when NULL.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id FROM (SELECT id,n p,n q FROM a WHERE 'all'='all' OR s='all') WHERE p=q;
