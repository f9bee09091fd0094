-- A temporal join also compares the key of the versioned table with itself.
CREATE TABLE rates (tag STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' MINUTE)
WITH ('connector'='filesystem', 'path'='input/rates', 'format'='json');
CREATE TABLE orders (tag STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' MINUTE)
WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE results (ts TIMESTAMP(3)) WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
CREATE VIEW versions AS
SELECT tag, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY tag ORDER BY ts DESC) AS row_rank FROM rates) WHERE row_rank = 1;
INSERT INTO results SELECT o.ts FROM orders o JOIN versions FOR SYSTEM_TIME AS OF o.ts AS v ON o.tag = v.tag AND v.tag = v.tag;
