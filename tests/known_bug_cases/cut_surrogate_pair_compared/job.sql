-- Flink tells half of a cut pair from a question mark.
CREATE TABLE events (word STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
CREATE TABLE results (is_equal BOOLEAN)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT LPAD(word, 2, '*') = 'a?' FROM events;
