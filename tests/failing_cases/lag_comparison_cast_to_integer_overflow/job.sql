-- Flink casts a BOOLEAN to an integer with a CASE, so the NULL of an overflow becomes 0.
CREATE TABLE q (id INT,k INT,n INT,s STRING,m DECIMAL(38,0) NOT NULL,dt DATE,bo BOOLEAN,d DOUBLE,v VARCHAR(2),ch CHAR(2),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/q','format'='json');
CREATE TABLE results (c0 INT,c1 INT) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,CAST(m*m>0 AS INT) FROM q;
