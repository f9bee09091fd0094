-- SUM(DISTINCT) of integers merges across sessions.
CREATE TABLE events (ts TIMESTAMP(3), tag STRING, qty INT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (window_start TIMESTAMP(3), window_end TIMESTAMP(3), tag STRING, total INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT window_start, window_end, tag, SUM(DISTINCT qty)
FROM TABLE(SESSION(TABLE events PARTITION BY tag, DESCRIPTOR(ts), INTERVAL '4' SECOND))
GROUP BY window_start, window_end, tag;
