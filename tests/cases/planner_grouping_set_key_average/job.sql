-- With grouping sets, an aggregate of a key is computed instead of being replaced by the key.
CREATE TABLE events (ts TIMESTAMP(3), qty INT, id INT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (qty INT, average INT, spread INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT qty, AVG(qty), VAR_POP(id)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, ROLLUP (qty);
