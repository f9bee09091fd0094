-- Trailing rows wait for the next watermark of a temporal join.
CREATE TABLE bid (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/bid', 'format' = 'json');
CREATE TABLE win (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/win', 'format' = 'json');
CREATE TABLE rate (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND,
  PRIMARY KEY (item) NOT ENFORCED)
WITH ('connector' = 'filesystem', 'path' = '../input/click', 'format' = 'json');
CREATE TABLE results (id INT, other_id INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');

CREATE VIEW joined AS SELECT b.id, b.item, b.ts, w.id AS win_id
FROM bid b LEFT JOIN win w ON b.item = w.item AND w.ts BETWEEN b.ts - INTERVAL '1' SECOND AND b.ts + INTERVAL '3' SECOND;
INSERT INTO results SELECT j.id, r.id, j.ts FROM joined j LEFT JOIN rate FOR SYSTEM_TIME AS OF j.ts r ON j.item = r.item;
