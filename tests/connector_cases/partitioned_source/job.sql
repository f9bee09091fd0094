CREATE TABLE visits (region STRING, id INT, dt DATE, label STRING, name STRING METADATA FROM 'file.name', hr INT)
PARTITIONED BY (dt, hr, region) WITH ('connector' = 'filesystem', 'path' = 'input/visits', 'format' = 'csv');
CREATE TABLE scores (id INT, created TIMESTAMP(3), is_valid BOOLEAN, weight DOUBLE)
PARTITIONED BY (created, is_valid, weight) WITH ('connector' = 'filesystem', 'path' = 'input/scores', 'format' = 'json');
CREATE TABLE copied_visits (region STRING, id INT, dt DATE, label STRING, name STRING, hr INT)
WITH ('connector' = 'filesystem', 'path' = 'output/copied_visits', 'format' = 'json');
CREATE TABLE copied_scores (id INT, created TIMESTAMP(3), is_valid BOOLEAN, weight DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/copied_scores', 'format' = 'json');
INSERT INTO copied_visits SELECT * FROM visits;
INSERT INTO copied_scores SELECT * FROM scores;
