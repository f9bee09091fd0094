-- Flink joins the constant, and sums below that join.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT,value_1 DOUBLE,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT k,SUM(d) FROM a CROSS JOIN UNNEST(ARRAY[1,2,3]) v(y) GROUP BY k;
