-- With COALESCE in place of the default of LAG, the flag has Flink's value.
CREATE TABLE q (id INT,k INT,n INT,s STRING,m DECIMAL(38,0) NOT NULL,dt DATE,bo BOOLEAN,d DOUBLE,v VARCHAR(2),ch CHAR(2),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/q','format'='json');
CREATE TABLE results (c0 INT,c1 INT) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,CAST(n>COALESCE(LAG(n) OVER (PARTITION BY k ORDER BY ts),0) AS INT) FROM q;
