-- The filter fixes the key of a lookup to a missing one, and makes its CASE branch unreachable.
CREATE TABLE t (id INT,n INT,g BIGINT,s STRING,d DOUBLE,f FLOAT,m DECIMAL(18,2) NOT NULL,u TIMESTAMP(3),ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/t','format'='json');
CREATE TABLE o (c0 BIGINT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT CASE WHEN s='a' THEN g * MAP['a',2][s] ELSE g END FROM t WHERE s='z';
