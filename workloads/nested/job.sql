-- Two aggregations over nested records of 1 KB whose field order and escapes vary.
CREATE TABLE events (
  event_id STRING,
  account ROW<id BIGINT, name STRING, address ROW<country STRING, city STRING, latitude DOUBLE>>,
  request ROW<path STRING, status INT, latency_ms DOUBLE, headers MAP<STRING, STRING>>,
  items ARRAY<ROW<sku STRING, title STRING, price DECIMAL(10, 2)>>,
  message STRING,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE VIEW requests AS
SELECT e.account.address.city, e.request.path, e.request.status, e.request.latency_ms,
  e.items[1].price AS first_price, event_time
FROM events e;

CREATE TABLE city_revenue (window_end TIMESTAMP(3), city STRING, request_count BIGINT, revenue DECIMAL(38, 2))
WITH ('connector' = 'filesystem', 'path' = 'output/city_revenue', 'format' = 'json');
CREATE TABLE path_latency (window_end TIMESTAMP(3), path STRING, error_count BIGINT, average_ms DOUBLE)
WITH ('connector' = 'filesystem', 'path' = 'output/path_latency', 'format' = 'json');

INSERT INTO city_revenue
SELECT window_end, city, COUNT(*), SUM(first_price)
FROM TABLE(TUMBLE(TABLE requests, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, city;

INSERT INTO path_latency
SELECT window_end, path, COUNT(*) FILTER (WHERE status >= 500), AVG(latency_ms)
FROM TABLE(TUMBLE(TABLE requests, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, path;
