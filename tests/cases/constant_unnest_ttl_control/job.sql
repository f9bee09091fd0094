-- UNNEST of an argument that reads a column is stateless, so no element expires.
CREATE TABLE a (id INT,k INT,n INT,x INT NOT NULL,s STRING,d DOUBLE,ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/a','format'='json');
CREATE TABLE results (c0 INT,c1 INT) WITH ('connector'='filesystem','path'='output/results','format'='json');
SET 'table.exec.state.ttl'='8 s';
INSERT INTO results SELECT id,y FROM a CROSS JOIN UNNEST(ARRAY[k,2]) v(y);
