-- A temporal join with a table: late rows on both sides, equal times, expired versions and further conditions.
CREATE TABLE orders (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE rates (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND, PRIMARY KEY (k) NOT ENFORCED)
WITH ('connector'='filesystem', 'path'='input/rates', 'format'='json');

CREATE TABLE inner_join (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/inner_join', 'format'='json');
INSERT INTO inner_join
SELECT o.id, r.id FROM orders o INNER JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k;

CREATE TABLE left_join (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/left_join', 'format'='json');
INSERT INTO left_join
SELECT o.id, r.id FROM orders o LEFT JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k AND MOD(r.id, 3) > 0;

CREATE TABLE further_key (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/further_key', 'format'='json');
INSERT INTO further_key
SELECT o.id, r.id FROM orders o LEFT JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k AND MOD(o.id, 2) = MOD(r.id, 2);

CREATE TABLE filtered (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered
SELECT o.id, r.id FROM orders o INNER JOIN rates FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k WHERE MOD(r.id, 2) = 0 AND o.id > 5;
