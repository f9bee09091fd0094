-- The sample variance of one NOT NULL value is NULL instead of -1 if any column needs a cast for the sink.
CREATE TABLE events (ts TIMESTAMP(3), id INT, qty INT, score DOUBLE, price DECIMAL(38, 2), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE with_cast (qty BIGINT, spread INT)
WITH ('connector'='filesystem', 'path'='output/with_cast', 'format'='json');
INSERT INTO with_cast SELECT qty, VAR_SAMP(COALESCE(id, 0))
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, qty;

CREATE TABLE without_cast (qty INT, spread INT)
WITH ('connector'='filesystem', 'path'='output/without_cast', 'format'='json');
INSERT INTO without_cast SELECT qty, VAR_SAMP(COALESCE(id, 0))
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, qty;
