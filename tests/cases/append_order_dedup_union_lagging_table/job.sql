-- A deduplicated row at its own table's watermark is not late while another table of the union is behind.
CREATE TABLE a (id BIGINT, ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json',
      'scan.order' = 'append', 'scan.order.timestamp-column' = 'append_time');
CREATE TABLE b (id BIGINT, ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/b', 'format' = 'json',
      'scan.order' = 'append', 'scan.order.timestamp-column' = 'append_time');
CREATE TABLE results (window_end TIMESTAMP(3), id_sum BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE VIEW events AS
SELECT id, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS row_rank FROM a) WHERE row_rank = 1
UNION ALL SELECT id, ts FROM b;
INSERT INTO results
SELECT window_end, SUM(id) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end;
