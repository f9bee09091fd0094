-- The rewrite that the refusal of tests/refused_cases/lookup_in_unreachable_branch names.
CREATE TABLE t (id INT,n INT,g BIGINT,s STRING,d DOUBLE,f FLOAT,m DECIMAL(18,2) NOT NULL,u TIMESTAMP(3),ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem','path'='input/t','format'='json');
CREATE TABLE o (c0 BIGINT) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o SELECT CASE WHEN s='a' THEN g * CAST(MAP['a',2] AS MAP<STRING, INT>)[s] ELSE g END FROM t WHERE s='z';
