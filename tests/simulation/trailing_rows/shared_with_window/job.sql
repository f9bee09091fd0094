-- The window's query sends the padded rows through the resolver.
CREATE TABLE bid (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/bid', 'format' = 'json');
CREATE TABLE win (id INT, item INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '8' SECOND)
WITH ('connector' = 'filesystem', 'path' = '../input/win', 'format' = 'json');
CREATE TABLE counts (window_end TIMESTAMP(3), row_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'json');
CREATE TABLE results (id INT, other_id INT, ts TIMESTAMP(3))
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');

CREATE VIEW joined AS SELECT b.id, b.item, b.ts, w.id AS win_id
FROM bid b LEFT JOIN win w ON b.item = w.item AND w.ts BETWEEN b.ts - INTERVAL '1' SECOND AND b.ts + INTERVAL '3' SECOND;
EXECUTE STATEMENT SET BEGIN
INSERT INTO results SELECT id, win_id, ts FROM joined;
INSERT INTO counts SELECT window_end, COUNT(id) + COUNT(win_id)
FROM TABLE(TUMBLE(TABLE joined, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_start, window_end;
END;
