-- IN narrows the range to 1, so Flink deduplicates.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT,value_1 INT,PRIMARY KEY(c0) NOT ENFORCED) WITH ('connector'='print','print-identifier'='results');
INSERT INTO results SELECT k,id FROM (SELECT *,ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) r FROM (SELECT id,k*100+id/4 k,ts FROM a)) WHERE r BETWEEN 0 AND 1 AND r IN (1,2);
