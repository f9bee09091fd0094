-- A window Top-N also turns half of a pair in its select list into '?'.
CREATE TABLE e (id INT,w STRING,doc STRING,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/e','format'='json');
CREATE TABLE results (c0 INT,c1 STRING) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,p FROM (SELECT *,JSON_VALUE(doc,'$.n') p,ROW_NUMBER() OVER (PARTITION BY window_start,window_end ORDER BY id) r FROM TABLE(TUMBLE(TABLE e,DESCRIPTOR(ts),INTERVAL '5' SECOND))) WHERE r<=9;
