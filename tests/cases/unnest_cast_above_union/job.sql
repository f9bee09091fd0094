-- Flink computes the argument of UNNEST above the union, so no input omits its cast.
CREATE TABLE q (id INT,k INT,n INT,s STRING,m DECIMAL(38,0) NOT NULL,dt DATE,bo BOOLEAN,d DOUBLE,v VARCHAR(2),ch CHAR(2),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/q','format'='json');
CREATE TABLE results (c0 INT,c1 STRING) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,e FROM (SELECT id,k,v,ts FROM q UNION ALL SELECT id+10,k,s,ts FROM q) CROSS JOIN UNNEST(ARRAY[CAST(v AS VARCHAR(5))]) AS t(e);
