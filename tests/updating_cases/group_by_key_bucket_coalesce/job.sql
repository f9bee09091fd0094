-- A COALESCE that falls back to the PRIMARY KEY is no unique key, so Flink keeps the aggregation.
CREATE TABLE pi (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),PRIMARY KEY(id) NOT ENFORCED) WITH ('connector'='filesystem','path'='input/pi','format'='json');
CREATE TABLE results (c0 INT,value_1 INT,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT COALESCE(n,id),SUM(x) FROM pi GROUP BY COALESCE(n,id);
