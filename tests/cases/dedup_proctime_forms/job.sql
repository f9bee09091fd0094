-- A deduplication by PROCTIME() needs no watermark and no key, keeps late rows, and can feed a join.
CREATE TABLE events (id INT, k INT, ts TIMESTAMP(3), arrival AS PROCTIME(), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');
CREATE TABLE other_events (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
WITH ('connector'='filesystem', 'path'='input/other_events', 'format'='json');
CREATE TABLE plain_events (id INT, k INT, arrival AS PROCTIME())
WITH ('connector'='filesystem', 'path'='input/plain_events', 'format'='json');
CREATE TABLE without_watermark (id INT) WITH ('connector'='filesystem', 'path'='output/without_watermark', 'format'='json');
CREATE TABLE without_key (id INT) WITH ('connector'='filesystem', 'path'='output/without_key', 'format'='json');
CREATE TABLE pairs (first_id INT, id INT) WITH ('connector'='filesystem', 'path'='output/pairs', 'format'='json');

CREATE VIEW first_events AS
SELECT id, k, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY NULLIF(k, 1), MOD(id, 11) ORDER BY arrival) AS n FROM events)
WHERE n = 1;

EXECUTE STATEMENT SET BEGIN
INSERT INTO without_watermark
SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival ASC) AS n FROM plain_events) WHERE n = 1;
INSERT INTO without_key
SELECT id FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY arrival) AS n FROM events WHERE MOD(id, 100) > 20) WHERE n <= 1;
INSERT INTO pairs SELECT a.id, b.id FROM first_events a JOIN other_events b ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1' SECOND;
END;
