-- A name_tables entry names a redeclared and a hinted table, and reverses their order of ties.
CREATE TABLE bids (id INT) WITH ('connector'='blackhole');
DROP TABLE bids;
CREATE TABLE bids (ts TIMESTAMP(3), id INT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/bids', 'format'='json');
CREATE TABLE wins (ts TIMESTAMP(3), id INT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/wins', 'format'='json');

CREATE VIEW events AS
SELECT * FROM bids UNION ALL SELECT * FROM wins /*+ OPTIONS('json.ignore-parse-errors' = 'true') */;

CREATE TABLE results (window_start TIMESTAMP(3), first_id INT, row_count BIGINT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

INSERT INTO results
SELECT window_start, FIRST_VALUE(id), COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
