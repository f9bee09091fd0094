-- PERCENTILE of each kind of number, with repeated values, NULL and FILTER, in each kind of window.
CREATE TABLE bid (
  id BIGINT, auction INT, bidder BIGINT, channel STRING, price BIGINT, score DOUBLE, cost DECIMAL(12, 4), ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '2' SECOND
) WITH ('connector'='filesystem', 'path'='input/bid', 'format'='json');

CREATE TABLE tumbled (
  auction INT, window_end TIMESTAMP(3), value_1 DOUBLE, value_2 DOUBLE, value_3 ARRAY<DOUBLE>, value_4 DOUBLE, value_5 DOUBLE
) WITH ('connector'='filesystem', 'path'='output/tumbled', 'format'='json');
INSERT INTO tumbled
SELECT auction, window_end, PERCENTILE(price, 0.95), PERCENTILE(score, 0.3), PERCENTILE(cost, ARRAY[0.5, 0, 1, 0.123]),
  PERCENTILE(CAST(cost AS FLOAT), 1), PERCENTILE(CAST(auction AS DOUBLE) / 7, 0.37) FILTER (WHERE price > 20)
FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '30' SECOND) GROUP BY auction, window_start, window_end;

CREATE TABLE hopped (
  auction INT, window_end TIMESTAMP(3), value_1 DOUBLE, value_2 DOUBLE, value_3 ARRAY<DOUBLE>, value_4 DOUBLE, value_5 DOUBLE
) WITH ('connector'='filesystem', 'path'='output/hopped', 'format'='json');
INSERT INTO hopped
SELECT auction, window_end, PERCENTILE(price, 0.95), PERCENTILE(score, 0.3), PERCENTILE(cost, ARRAY[0.5, 0, 1, 0.123]),
  PERCENTILE(CAST(cost AS FLOAT), 1), PERCENTILE(CAST(auction AS DOUBLE) / 7, 0.37) FILTER (WHERE price > 20)
FROM HOP(TABLE bid, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '60' SECOND) GROUP BY auction, window_start, window_end;

CREATE TABLE cumulated (
  auction INT, window_end TIMESTAMP(3), value_1 DOUBLE, value_2 DOUBLE, value_3 ARRAY<DOUBLE>, value_4 DOUBLE, value_5 DOUBLE
) WITH ('connector'='filesystem', 'path'='output/cumulated', 'format'='json');
INSERT INTO cumulated
SELECT auction, window_end, PERCENTILE(price, 0.95), PERCENTILE(score, 0.3), PERCENTILE(cost, ARRAY[0.5, 0, 1, 0.123]),
  PERCENTILE(CAST(cost AS FLOAT), 1), PERCENTILE(CAST(auction AS DOUBLE) / 7, 0.37) FILTER (WHERE price > 20)
FROM CUMULATE(TABLE bid, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '60' SECOND) GROUP BY auction, window_start, window_end;

CREATE TABLE sessions (
  auction INT, window_end TIMESTAMP(3), value_1 DOUBLE, value_2 DOUBLE, value_3 ARRAY<DOUBLE>, value_4 DOUBLE, value_5 DOUBLE
) WITH ('connector'='filesystem', 'path'='output/sessions', 'format'='json');
INSERT INTO sessions
SELECT auction, window_end, PERCENTILE(price, 0.95), PERCENTILE(score, 0.3), PERCENTILE(cost, ARRAY[0.5, 0, 1, 0.123]),
  PERCENTILE(CAST(cost AS FLOAT), 1), PERCENTILE(CAST(auction AS DOUBLE) / 7, 0.37) FILTER (WHERE price > 20)
FROM SESSION(TABLE bid PARTITION BY auction, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY auction, window_start, window_end;
