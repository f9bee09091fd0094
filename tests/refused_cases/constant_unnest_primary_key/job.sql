-- Flink joins the constant with the last row of each key.
CREATE TABLE pk (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),PRIMARY KEY(k) NOT ENFORCED) WITH ('connector'='filesystem','path'='input/pk','format'='json');
CREATE TABLE results (c0 INT,value_1 BIGINT,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT k,COUNT(*) FROM pk CROSS JOIN UNNEST(ARRAY[1,2,3]) v(y) GROUP BY k;
