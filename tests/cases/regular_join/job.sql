-- Regular joins keep late and identical rows, and every window of a CUMULATE period.
CREATE TABLE orders (id INT, amount INT, ts TIMESTAMP(3), clock BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/orders', 'format' = 'json');
CREATE TABLE payments (id INT, amount INT, ts TIMESTAMP(3), clock BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/payments', 'format' = 'json');
CREATE TABLE names (id INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/names', 'format' = 'json');
CREATE TABLE pairs (id INT, order_amount INT, payment_amount INT)
WITH ('connector' = 'filesystem', 'path' = 'output/pairs', 'format' = 'json');
CREATE TABLE null_pairs (id INT, order_amount INT, payment_amount INT)
WITH ('connector' = 'filesystem', 'path' = 'output/null_pairs', 'format' = 'json');
CREATE TABLE named (amount INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/named', 'format' = 'json');
CREATE TABLE crossed (amount INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/crossed', 'format' = 'json');
CREATE TABLE windows (id INT, order_amount INT, payment_amount INT)
WITH ('connector' = 'filesystem', 'path' = 'output/windows', 'format' = 'json');
INSERT INTO pairs
SELECT o.id, o.amount, p.amount FROM orders o JOIN payments p ON o.id = p.id AND o.ts <= p.ts;
INSERT INTO null_pairs
SELECT o.id, o.amount, p.amount FROM orders o, payments p WHERE o.id IS NOT DISTINCT FROM p.id AND o.amount > p.amount;
INSERT INTO named
SELECT amount, name FROM orders JOIN names USING (id);
INSERT INTO crossed
SELECT amount, name FROM payments CROSS JOIN names;
INSERT INTO windows
SELECT o.id, o.total, p.total FROM (SELECT id, window_start, SUM(amount) AS total FROM CUMULATE(TABLE orders, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '20' SECOND)
  GROUP BY id, window_start, window_end) o
JOIN (SELECT id, window_start, SUM(amount) AS total FROM TUMBLE(TABLE payments, DESCRIPTOR(ts), INTERVAL '20' SECOND)
  GROUP BY id, window_start, window_end) p ON o.id = p.id AND o.window_start = p.window_start;
