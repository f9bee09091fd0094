-- Sessions with two distinct sets. The busiest visitors' sessions last for the whole input.
CREATE TABLE events (
  visitor STRING,
  product_id BIGINT,
  page STRING,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE TABLE visits (visitor STRING, window_start TIMESTAMP(3), view_count BIGINT, page_count BIGINT, product_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/visits', 'format' = 'json');

INSERT INTO visits
SELECT visitor, window_start, COUNT(*), COUNT(DISTINCT page), COUNT(DISTINCT product_id)
FROM TABLE(SESSION(TABLE events PARTITION BY visitor, DESCRIPTOR(event_time), INTERVAL '30' SECOND))
GROUP BY window_start, window_end, visitor;
