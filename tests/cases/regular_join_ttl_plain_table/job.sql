-- Plain files, and records before the first append timestamp, count as read at that timestamp. Event times expire nothing.
SET 'table.exec.state.ttl' = '5 s';
CREATE TABLE payments (id INT, amount INT, ts TIMESTAMP(3), clock BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/payments', 'format' = 'json',
  'scan.order' = 'append', 'scan.order.timestamp-column' = 'clock');
CREATE TABLE names (id INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'input/names', 'format' = 'json');
CREATE TABLE rates (id INT, rate INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/rates', 'format' = 'json');
CREATE TABLE named (amount INT, name STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/named', 'format' = 'json');
CREATE TABLE rated (amount INT, rate INT)
WITH ('connector' = 'filesystem', 'path' = 'output/rated', 'format' = 'json');
CREATE TABLE first_ids (id INT, amount INT)
WITH ('connector' = 'filesystem', 'path' = 'output/first_ids', 'format' = 'json');
INSERT INTO named
SELECT amount, name FROM payments JOIN names USING (id);
INSERT INTO rated
SELECT amount, rate FROM payments p JOIN rates r ON p.id = r.id;
INSERT INTO first_ids
SELECT id, amount FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY PROCTIME()) AS row_num FROM payments)
WHERE row_num = 1;
