-- Enough records in each partition that a backlog takes several checkpoints.
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3)) WITH (
  'connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '4', 'duration' = '10 s',
  'start-time' = '2025-01-01 00:00:00');
CREATE TABLE results (bidder_id BIGINT, event_time TIMESTAMP(3)) WITH (
  'connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
INSERT INTO results SELECT bidder_id, event_time FROM bid;
