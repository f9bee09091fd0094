-- Flink keeps the undeclared NULL of LAG in the sum of a DATE and an interval.
CREATE TABLE q (id INT,k INT,n INT,s STRING,m DECIMAL(38,0) NOT NULL,dt DATE,bo BOOLEAN,d DOUBLE,v VARCHAR(2),ch CHAR(2),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/q','format'='json');
CREATE TABLE results (c0 INT,c1 DATE) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,LAG(dt,1,DATE '2020-01-01') OVER (PARTITION BY k ORDER BY ts)+INTERVAL '1' DAY FROM q;
