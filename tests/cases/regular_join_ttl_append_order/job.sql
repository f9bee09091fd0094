-- A row expires after its TTL, unless an identical one renews it. A hint replaces the setting for one side.
SET 'table.exec.state.ttl' = '5 s';
CREATE TABLE orders (id INT, amount INT, ts TIMESTAMP(3), clock BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/orders', 'format' = 'json',
  'scan.order' = 'append', 'scan.order.timestamp-column' = 'clock');
CREATE TABLE payments (id INT, amount INT, ts TIMESTAMP(3), clock BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/payments', 'format' = 'json',
  'scan.order' = 'append', 'scan.order.timestamp-column' = 'clock');
CREATE TABLE names (id INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/names', 'format' = 'json');
CREATE TABLE pairs (id INT, order_amount INT, payment_amount INT)
WITH ('connector' = 'filesystem', 'path' = 'output/pairs', 'format' = 'json');
CREATE TABLE renewed (id INT)
WITH ('connector' = 'filesystem', 'path' = 'output/renewed', 'format' = 'json');
CREATE TABLE named (amount INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/named', 'format' = 'json');
CREATE TABLE briefly_named (amount INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/briefly_named', 'format' = 'json');
INSERT INTO pairs
SELECT o.id, o.amount, p.amount FROM orders o JOIN payments p ON o.id = p.id;
INSERT INTO renewed
SELECT /*+ STATE_TTL('p' = '1 s') */ o.id FROM orders o JOIN payments p ON o.id = p.id;
INSERT INTO named
SELECT /*+ STATE_TTL('names' = '0 s') */ amount, name FROM orders JOIN names USING (id);
INSERT INTO briefly_named
SELECT amount, name FROM payments JOIN names USING (id);
