-- With two phases, Flink sums the late rows separately, which changes the rounding.
SET 'table.optimizer.agg-phase-strategy' = 'TWO_PHASE';
CREATE TABLE events (x DOUBLE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
CREATE TABLE results (window_end TIMESTAMP(3), total DOUBLE) WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT window_end, SUM(x)
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND))
GROUP BY window_start, window_end;
