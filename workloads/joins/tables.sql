-- The items and the scans of orders, in one table. Joining them gives about one row per record.
CREATE TABLE events (
  kind STRING,
  order_id BIGINT,
  site STRING,
  amount DECIMAL(10, 2),
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE VIEW items AS SELECT order_id, amount, event_time FROM events WHERE kind = 'item';
CREATE VIEW scans AS SELECT order_id, site, event_time FROM events WHERE kind = 'scan';

CREATE TABLE scanned_items (order_id BIGINT, amount DECIMAL(10, 2), site STRING, scan_time TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/scanned_items', 'format' = 'json');
