-- Flink reduces a comparison of a NOT NULL value with its own cast to TRUE.
CREATE TABLE q (id INT,k INT,n INT,s STRING,m DECIMAL(38,0) NOT NULL,dt DATE,bo BOOLEAN,d DOUBLE,v VARCHAR(2),ch CHAR(2),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/q','format'='json');
CREATE TABLE results (c0 INT,c1 BOOLEAN) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,LAG(n,1,0) OVER (PARTITION BY k ORDER BY ts)=CAST(LAG(n,1,0) OVER (PARTITION BY k ORDER BY ts) AS BIGINT) FROM q;
