-- A temporal join with a keep-last view ignores versions that arrive out of order, and matches NULL keys.
CREATE TABLE orders (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE rates (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector'='filesystem', 'path'='input/rates', 'format'='json');
CREATE VIEW latest AS SELECT id, k, ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM rates) WHERE row_num = 1;

CREATE TABLE results (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results
SELECT o.id, r.id FROM orders o LEFT JOIN latest FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k;
