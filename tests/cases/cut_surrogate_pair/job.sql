-- LPAD cuts an emoji, and Flink emits the unpaired surrogate.
CREATE TABLE events (word STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
CREATE TABLE results (padded_word STRING) WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT LPAD(word, 2, '*') FROM events;
