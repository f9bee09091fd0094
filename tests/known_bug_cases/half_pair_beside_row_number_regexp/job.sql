-- Flink computes the select list below the ROW_NUMBER, where a surrogate is no '?' yet.
CREATE TABLE u (id INT,w STRING,doc STRING,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/u','format'='json');
CREATE TABLE results (c0 INT,c1 STRING) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,REGEXP_REPLACE(w,'[?]','c') FROM u QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts)=1;
