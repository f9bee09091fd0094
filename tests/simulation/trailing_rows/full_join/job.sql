-- Both sides have unmatched rows.
CREATE TABLE bid (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/bid', 'format' = 'json');
CREATE TABLE win (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/win', 'format' = 'json');
CREATE TABLE results (id INT, other_id INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');

INSERT INTO results SELECT b.id, w.id, COALESCE(b.ts, w.ts)
FROM bid b FULL JOIN win w ON b.item = w.item AND w.ts BETWEEN b.ts - INTERVAL '1' SECOND AND b.ts + INTERVAL '3' SECOND;
