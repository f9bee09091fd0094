CREATE TABLE jumps (card_id BIGINT, payment_time TIMESTAMP(3), amount DECIMAL(10, 2), previous_merchant STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/jumps', 'format' = 'json');

INSERT INTO jumps
SELECT card_id, CAST(event_time AS TIMESTAMP(3)), amount, previous_merchant
FROM (
  SELECT card_id, event_time, amount, LAG(amount) OVER w AS previous_amount, LAG(merchant) OVER w AS previous_merchant
  FROM payments
  WINDOW w AS (PARTITION BY card_id ORDER BY event_time))
WHERE amount > 20 * previous_amount;
