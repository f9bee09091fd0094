CREATE TABLE bursts (card_id BIGINT, payment_time TIMESTAMP(3), payment_count BIGINT, total DECIMAL(38, 2))
WITH ('connector' = 'filesystem', 'path' = 'output/bursts', 'format' = 'json');

INSERT INTO bursts
SELECT card_id, CAST(event_time AS TIMESTAMP(3)), payment_count, total
FROM (
  SELECT card_id, event_time, amount, COUNT(*) OVER w AS payment_count, SUM(amount) OVER w AS total, MAX(amount) OVER w AS largest
  FROM payments
  WINDOW w AS (PARTITION BY card_id ORDER BY event_time RANGE INTERVAL '10' SECOND PRECEDING))
WHERE payment_count >= 5 AND amount = largest;
