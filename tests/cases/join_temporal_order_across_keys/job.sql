-- With distinct times, the timers of a temporal join and of OVER order the rows of all keys.
CREATE TABLE orders (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '3' SECOND)
WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE rates (id INT, k INT, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/rates', 'format'='json');
CREATE VIEW latest AS
SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM rates) WHERE row_num = 1;
CREATE VIEW joined AS SELECT o.id * 1000 + r.id * r.row_num AS id, o.k, o.ts
FROM orders o JOIN latest FOR SYSTEM_TIME AS OF o.ts AS r ON o.k = r.k;
CREATE VIEW summed AS SELECT SUM(id) OVER (PARTITION BY k ORDER BY ts ROWS 1 PRECEDING) AS id, ts FROM joined;

CREATE TABLE joined_ids (ids ARRAY<BIGINT>)
WITH ('connector'='filesystem', 'path'='output/joined_ids', 'format'='json');
INSERT INTO joined_ids
SELECT ARRAY_AGG(id) FROM TABLE(TUMBLE(TABLE joined, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_start, window_end;

CREATE TABLE summed_ids (ids ARRAY<BIGINT>)
WITH ('connector'='filesystem', 'path'='output/summed_ids', 'format'='json');
INSERT INTO summed_ids
SELECT ARRAY_AGG(id) FROM TABLE(TUMBLE(TABLE summed, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_start, window_end;
