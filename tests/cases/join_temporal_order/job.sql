-- The rows of one key and watermark leave a temporal join by arrival, which decides later lists and DOUBLE sums.
CREATE TABLE orders (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '3' SECOND)
WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE rates (id INT, k INT, rate DOUBLE, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '0' SECOND, PRIMARY KEY (k) NOT ENFORCED)
WITH ('connector'='filesystem', 'path'='input/rates', 'format'='json');
CREATE VIEW converted AS SELECT o.id, o.k, o.id * r.rate AS amount, o.ts
FROM orders o JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k;

CREATE TABLE totals (k INT, ids ARRAY<INT>, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/totals', 'format'='json');
INSERT INTO totals
SELECT k, ARRAY_AGG(id), SUM(amount) FROM TABLE(TUMBLE(TABLE converted, DESCRIPTOR(ts), INTERVAL '5' SECOND))
GROUP BY k, window_start, window_end;

CREATE TABLE moving_totals (id INT, total DOUBLE)
WITH ('connector'='filesystem', 'path'='output/moving_totals', 'format'='json');
INSERT INTO moving_totals
SELECT id, SUM(amount) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING) FROM converted;
