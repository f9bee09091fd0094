-- Nexmark's three event types in one table. The benchmark appends one query file.
CREATE TABLE events (
  event_type INT,
  person ROW<id BIGINT, name STRING, email STRING, city STRING, extra STRING>,
  auction ROW<id BIGINT, name STRING, reserve BIGINT, seller BIGINT, category BIGINT, extra STRING>,
  bid ROW<auction BIGINT, bidder BIGINT, price BIGINT, channel STRING, url STRING, extra STRING>,
  event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');

CREATE VIEW persons AS SELECT e.person.id, e.person.name, event_time FROM events e WHERE event_type = 0;
CREATE VIEW auctions AS SELECT e.auction.id, e.auction.seller, event_time FROM events e WHERE event_type = 1;
CREATE VIEW bids AS
SELECT e.bid.auction, e.bid.bidder, e.bid.price, e.bid.extra, event_time FROM events e WHERE event_type = 2;
