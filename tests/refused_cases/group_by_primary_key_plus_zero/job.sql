-- Flink simplifies the key to the PRIMARY KEY, and removes the GROUP BY.
CREATE TABLE pk (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),PRIMARY KEY(k) NOT ENFORCED) WITH ('connector'='filesystem','path'='input/pk','format'='json');
CREATE TABLE results (c0 INT,value_1 INT,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT k,SUM(id) FROM (SELECT k+0 k,id FROM pk) GROUP BY k;
