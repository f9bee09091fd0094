-- A deduplication by PROCTIME() emits a key's first row at once, even a late one, and forgets the key one TTL later.
SET 'table.exec.state.ttl' = '2 s';

CREATE TABLE events (id INT, k INT, clock BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json',
  'scan.order'='append', 'scan.order.timestamp-column'='clock');
CREATE TABLE first_rows (id INT, k INT) WITH ('connector'='filesystem', 'path'='output/first_rows', 'format'='json');
CREATE TABLE totals (window_end TIMESTAMP(3), row_count BIGINT, id_sum INT)
WITH ('connector'='filesystem', 'path'='output/totals', 'format'='json');

CREATE VIEW deduplicated AS
SELECT id, k, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY PROCTIME()) AS n FROM events) WHERE n = 1;

EXECUTE STATEMENT SET BEGIN
INSERT INTO first_rows SELECT id, k FROM deduplicated;
INSERT INTO totals SELECT window_end, COUNT(*), SUM(id)
FROM TABLE(TUMBLE(TABLE deduplicated, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_start, window_end;
END;
