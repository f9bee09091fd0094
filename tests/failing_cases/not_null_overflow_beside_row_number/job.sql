-- Flink stores the placeholder below the deduplication, so the sink's cast does not keep the NULL.
CREATE TABLE a (id INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/a', 'format' = 'json');
CREATE TABLE results (id BIGINT, price INT)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT id, CAST(CAST(id * 30 AS DECIMAL(4, 2)) AS INT) FROM a
QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) = 1;
