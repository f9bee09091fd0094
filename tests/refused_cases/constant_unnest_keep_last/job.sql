-- Flink joins the constant, which ends the event time.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT,value_1 INT,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT k*1000+y,id FROM (SELECT *,ROW_NUMBER() OVER (PARTITION BY k*1000+y ORDER BY ts DESC) r FROM (SELECT id,k*100+id/4 k,ts,y FROM a CROSS JOIN UNNEST(ARRAY[1,2]) v(y))) WHERE r=1;
