-- New users: the persons who registered and opened an auction in the same window.
CREATE TABLE q8 (id BIGINT, name STRING, window_start TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/q8', 'format' = 'json');

INSERT INTO q8
SELECT p.id, p.name, p.window_start
FROM (
  SELECT window_start, window_end, id, name
  FROM TABLE(TUMBLE(TABLE persons, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, id, name) p
JOIN (
  SELECT window_start, window_end, seller
  FROM TABLE(TUMBLE(TABLE auctions, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
  GROUP BY window_start, window_end, seller) a
ON p.id = a.seller AND p.window_start = a.window_start AND p.window_end = a.window_end;
