-- Flink moves the comparison of two aliases below UNNEST, where it rejects NULL.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id FROM (SELECT id,n p,n q FROM a CROSS JOIN UNNEST(ARRAY[k,2]) AS v(y)) WHERE p=q;
