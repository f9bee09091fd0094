-- Flink keeps the fallback of IFNULL, so the sessions are formed before WHERE.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT,c1 TIMESTAMP(3),c2 TIMESTAMP(3),c3 BIGINT) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT k,window_start,window_end,COUNT(*) FROM TABLE(SESSION(TABLE a PARTITION BY k,DESCRIPTOR(ts),INTERVAL '4' SECOND)) WHERE n>0 AND IFNULL(x,HOUR(window_end))>0 GROUP BY k,window_start,window_end;
