-- TRY_CAST keeps the sink's cast, also where it moves below a union.
CREATE TABLE texts (v VARCHAR(3), c CHAR(5))
WITH ('connector' = 'filesystem', 'path' = 'input/texts', 'format' = 'json');
CREATE TABLE results (r VARCHAR(6))
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT TRY_CAST(v AS STRING) FROM (SELECT v FROM texts UNION ALL SELECT c FROM texts);
