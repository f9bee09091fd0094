-- A filter moves below a union, where Flink omits the cast of a column that is declared to fit.
CREATE TABLE texts (s STRING, c CHAR(5), v VARCHAR(3))
WITH ('connector' = 'filesystem', 'path' = 'input/texts', 'format' = 'json');
CREATE TABLE fixed (r STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/fixed', 'format' = 'json');
CREATE TABLE bounded (r STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/bounded', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO fixed SELECT s FROM (SELECT s FROM texts UNION ALL SELECT c FROM texts) WHERE CAST(s AS CHAR(5)) = LOWER(s);
INSERT INTO bounded SELECT s FROM (SELECT s FROM texts UNION ALL SELECT v FROM texts) WHERE CAST(s AS VARCHAR(5)) = LOWER(s);
END;
