-- One sink for each operator, with enough results that checkpoints, and so markers, fall within its firing.
CREATE TABLE bid (bid_id BIGINT, item_id BIGINT, bidder_id BIGINT, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '0.00003', 'partitions' = '2', 'duration' = '10 s',
  'start-time' = '2025-01-01 00:00:00');
CREATE VIEW win AS SELECT * FROM bid WHERE MOD(bid_id, 2) = 0;
CREATE VIEW last_bid AS SELECT bidder_id, bid_id, event_time
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder_id ORDER BY event_time DESC) AS row_index
  FROM bid) WHERE row_index = 1;

CREATE TABLE tumbling (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/tumbling', 'format' = 'json');
CREATE TABLE distinct_counts (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/distinct_counts', 'format' = 'json');
CREATE TABLE hopping (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/hopping', 'format' = 'json');
CREATE TABLE cumulative (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/cumulative', 'format' = 'json');
CREATE TABLE sessions (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/sessions', 'format' = 'json');
CREATE TABLE session_rows (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/session_rows', 'format' = 'json');
CREATE TABLE top_rows (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/top_rows', 'format' = 'json');
CREATE TABLE window_first_rows (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/window_first_rows', 'format' = 'json');
CREATE TABLE first_rows (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/first_rows', 'format' = 'json');
CREATE TABLE running_counts (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/running_counts', 'format' = 'json');
CREATE TABLE window_pairs (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/window_pairs', 'format' = 'json');
CREATE TABLE interval_pairs (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/interval_pairs', 'format' = 'json');
CREATE TABLE temporal_pairs (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/temporal_pairs', 'format' = 'json');
CREATE TABLE copies (ts TIMESTAMP(3), id BIGINT, amount BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/copies', 'format' = 'json');

EXECUTE STATEMENT SET BEGIN
INSERT INTO tumbling SELECT window_end, bidder_id, COUNT(*) FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO distinct_counts SELECT window_end, bidder_id, COUNT(DISTINCT item_id) FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO hopping SELECT window_end, bidder_id, SUM(bid_id)
FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO cumulative SELECT window_end, bidder_id, MAX(bid_id)
FROM TABLE(CUMULATE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO sessions SELECT window_end, bidder_id, COUNT(*)
FROM TABLE(SESSION(TABLE bid PARTITION BY bidder_id, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;

INSERT INTO session_rows SELECT window_end, bidder_id, bid_id
FROM TABLE(SESSION(TABLE bid PARTITION BY bidder_id, DESCRIPTOR(event_time), INTERVAL '1' SECOND));

INSERT INTO top_rows SELECT window_end, bidder_id, bid_id
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, bidder_id ORDER BY bid_id DESC) AS row_index
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))) WHERE row_index = 1;

INSERT INTO window_first_rows SELECT window_end, bidder_id, bid_id
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, bidder_id ORDER BY event_time) AS row_index
  FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))) WHERE row_index = 1;

INSERT INTO first_rows SELECT event_time, bidder_id, bid_id
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder_id ORDER BY event_time) AS row_index
  FROM bid) WHERE row_index = 1;

INSERT INTO running_counts SELECT event_time, bid_id, COUNT(*) OVER (PARTITION BY bidder_id ORDER BY event_time) FROM bid;

INSERT INTO window_pairs SELECT b.window_end, b.bid_id, w.item_id
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) b
JOIN TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) w
ON b.bid_id = w.bid_id AND b.window_start = w.window_start AND b.window_end = w.window_end;

INSERT INTO interval_pairs SELECT b.event_time, b.bid_id, w.item_id FROM bid b JOIN win w
ON b.bid_id = w.bid_id AND w.event_time BETWEEN b.event_time AND b.event_time + INTERVAL '1' SECOND;

INSERT INTO temporal_pairs SELECT w.event_time, w.bid_id, v.bid_id
FROM win w LEFT JOIN last_bid FOR SYSTEM_TIME AS OF w.event_time v ON w.bidder_id = v.bidder_id;

INSERT INTO copies SELECT event_time, bid_id, item_id FROM win;
END;
