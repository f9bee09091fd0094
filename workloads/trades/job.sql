-- One light aggregation, so that decoding dominates. The benchmark also runs it with Avro input.
CREATE TABLE events (
  trade_id BIGINT,
  account_id BIGINT,
  symbol STRING,
  venue STRING,
  quantity INT,
  price_cents BIGINT,
  remark STRING,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'csv');

CREATE TABLE symbol_volume (window_end TIMESTAMP(3), symbol STRING, trade_count BIGINT, turnover BIGINT, high BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/symbol_volume', 'format' = 'json');

INSERT INTO symbol_volume
SELECT window_end, symbol, COUNT(*), SUM(quantity * price_cents), MAX(price_cents)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, symbol;
