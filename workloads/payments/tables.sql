-- Card payments, and among them a few changes of exchange rates.
CREATE TABLE events (
  kind STRING,
  card_id BIGINT,
  merchant STRING,
  currency STRING,
  amount DECIMAL(10, 2),
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE VIEW payments AS SELECT * FROM events WHERE kind = 'payment';
