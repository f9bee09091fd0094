-- Enough records in each partition that a backlog takes several checkpoints.
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3)) WITH (
  'connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '4', 'duration' = '10 s',
  'start-time' = '2025-01-01 00:00:00');
CREATE TABLE results (bidder_id BIGINT, event_time TIMESTAMP(3)) WITH (
  'connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE TABLE other_bid (bidder_id BIGINT, event_time TIMESTAMP(3)) WITH (
  'connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '2', 'duration' = '2 s',
  'start-time' = '2025-01-01 00:00:00');
CREATE TABLE united_results (bidder_id BIGINT) WITH (
  'connector' = 'filesystem', 'path' = 'output/united_results', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO results SELECT bidder_id, event_time FROM bid;
INSERT INTO united_results SELECT bidder_id FROM bid UNION ALL SELECT bidder_id FROM other_bid;
END;
