-- Flink computes the select list below the ROW_NUMBER, whose exchange turns half of a pair into '?'.
CREATE TABLE e (id INT,w STRING,doc STRING,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/e','format'='json');
CREATE TABLE results (c0 INT,c1 STRING) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,JSON_VALUE(doc,'$.n') FROM e QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts)=1;
