-- ROW_NUMBER by event time without a bound is an OVER aggregate, with ties and late rows.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE numbered (
  id BIGINT, value_1 BIGINT
) WITH ('connector'='filesystem', 'path'='output/numbered', 'format'='json');
INSERT INTO numbered
SELECT id, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY ts) FROM bid;

CREATE TABLE overall (
  id BIGINT, value_1 BIGINT
) WITH ('connector'='filesystem', 'path'='output/overall', 'format'='json');
INSERT INTO overall
SELECT id, (ROW_NUMBER() OVER (ORDER BY ts) + 3) / 4 FROM bid;

CREATE TABLE filtered (
  id BIGINT, value_1 BIGINT
) WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
INSERT INTO filtered
SELECT id, rn FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY MOD(price, 3), channel ORDER BY ts) AS rn FROM bid) WHERE MOD(rn, 2) = 0 AND channel <> 'a' AND score > 0;
