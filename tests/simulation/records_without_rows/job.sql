-- Each row follows a record without rows. No row is late, unless a restore moves the rest of a step to the next tick.
CREATE TABLE events (clock BIGINT, `seconds` BIGINT, ts AS TO_TIMESTAMP_LTZ(`seconds`, 0), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json',
  'scan.order' = 'append', 'scan.order.timestamp-column' = 'clock');

CREATE TABLE counts (window_end TIMESTAMP(3), row_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'json');

INSERT INTO counts
SELECT window_end, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end;
