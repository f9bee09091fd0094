-- Two aggregations that read into arrays of rows. The benchmark runs them with JSON and with Avro input.
CREATE TABLE events (
  basket_id BIGINT,
  customer ROW<id BIGINT, country STRING>,
  items ARRAY<ROW<sku STRING, title STRING, category STRING, quantity INT, price_cents BIGINT>>,
  attributes MAP<STRING, STRING>,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE VIEW sold_items AS
SELECT i.category, i.quantity, i.price_cents, e.event_time
FROM events e CROSS JOIN UNNEST(e.items) AS i (sku, title, category, quantity, price_cents);

CREATE VIEW baskets AS
SELECT e.customer.country, e.attributes['channel'] AS channel, CARDINALITY(e.items) AS item_count,
  e.items[1].price_cents AS first_price_cents, event_time
FROM events e;

CREATE TABLE category_revenue (window_end TIMESTAMP(3), category STRING, item_count BIGINT, revenue_cents BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/category_revenue', 'format' = 'json');
CREATE TABLE basket_sizes (window_end TIMESTAMP(3), country STRING, channel STRING, item_count INT, top_price_cents BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/basket_sizes', 'format' = 'json');

INSERT INTO category_revenue
SELECT window_end, category, COUNT(*), SUM(quantity * price_cents)
FROM TABLE(TUMBLE(TABLE sold_items, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, category;

INSERT INTO basket_sizes
SELECT window_end, country, channel, SUM(item_count), MAX(first_price_cents)
FROM TABLE(TUMBLE(TABLE baskets, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, country, channel;
