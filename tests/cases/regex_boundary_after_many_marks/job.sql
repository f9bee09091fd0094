-- A word boundary looks back over any number of combining marks.
CREATE TABLE texts (word STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/texts', 'format' = 'json');
CREATE TABLE results (marked STRING, inner_count INT, single STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT REGEXP_REPLACE(word, '\b', '|'), REGEXP_COUNT(word, '\B'), REGEXP_EXTRACT(word, '\b(\S)\b', 1) FROM texts;
