-- A version that arrives in a later step does not join the rows that an earlier step's watermark has emitted.
CREATE TABLE events (id INT, tag STRING, ts TIMESTAMP(3), append_time BIGINT, WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json', 'scan.order'='append', 'scan.order.timestamp-column'='append_time');

CREATE TABLE results (id INT, version_id INT)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');

CREATE VIEW versions AS SELECT id, tag, ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY tag ORDER BY ts DESC) AS row_rank FROM events) WHERE row_rank = 1;

INSERT INTO results
SELECT e.id, v.id FROM events e LEFT JOIN versions FOR SYSTEM_TIME AS OF e.ts AS v ON e.tag = v.tag;
