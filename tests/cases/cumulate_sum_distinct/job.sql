-- SUM(DISTINCT) of integers merges across the steps of CUMULATE.
CREATE TABLE events (ts TIMESTAMP(3), tag STRING, qty INT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (window_start TIMESTAMP(3), window_end TIMESTAMP(3), tag STRING, total INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results SELECT window_start, window_end, tag, SUM(DISTINCT qty)
FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '20' SECOND))
GROUP BY window_start, window_end, tag;
