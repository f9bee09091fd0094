-- The text of a DECIMAL that rounds up beyond the target's precision gives NULL.
CREATE TABLE z (id INT,l BIGINT,m DECIMAL(20,3),ts TIMESTAMP(3),WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/z','format'='json');
CREATE TABLE results (c0 INT,c1 DECIMAL(5,1)) WITH ('connector'='filesystem','path'='output/results','format'='json');
INSERT INTO results SELECT id,CAST(CAST(m AS STRING) AS DECIMAL(5,1)) FROM z WHERE id=4;
