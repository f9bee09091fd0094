-- An outer interval join that runs in shards.
CREATE TABLE bid (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/bid', 'format' = 'json');
CREATE TABLE win (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/win', 'format' = 'json');
CREATE TABLE results (id INT, other_id INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');

CREATE VIEW joined AS SELECT b.id, b.item, b.ts, w.id AS win_id
FROM bid b LEFT JOIN win w ON b.item = w.item AND w.ts BETWEEN b.ts - INTERVAL '1' SECOND AND b.ts + INTERVAL '3' SECOND;
INSERT INTO results SELECT id, win_id, ts FROM joined;
