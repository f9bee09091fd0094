-- An idle partition limits the watermark: beside an active one at second 24.999, and beside an idle one at 200.
CREATE TABLE events (ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE results (window_start TIMESTAMP(3), row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
