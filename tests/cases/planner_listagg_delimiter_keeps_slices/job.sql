-- The delimiter of LISTAGG is a computed column, so HOP stays sliced when an unused call with a FILTER is removed.
CREATE TABLE events (event_time TIMESTAMP(3), word STRING, quantity INT, WATERMARK FOR event_time AS event_time)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE with_delimiter (words STRING)
WITH ('connector'='filesystem', 'path'='output/with_delimiter', 'format'='json');

CREATE TABLE without_delimiter (words STRING)
WITH ('connector'='filesystem', 'path'='output/without_delimiter', 'format'='json');

CREATE TABLE unused_delimiter (words STRING)
WITH ('connector'='filesystem', 'path'='output/unused_delimiter', 'format'='json');

INSERT INTO with_delimiter SELECT words FROM (
  SELECT LISTAGG(word, ',') AS words, SUM(quantity) FILTER (WHERE quantity > 0) AS unused_total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
  GROUP BY window_start, window_end
);

INSERT INTO without_delimiter SELECT words FROM (
  SELECT LISTAGG(word) AS words, SUM(quantity) FILTER (WHERE quantity > 0) AS unused_total
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
  GROUP BY window_start, window_end
);

INSERT INTO unused_delimiter SELECT words FROM (
  SELECT LISTAGG(word) AS words, LISTAGG(word, ';') AS unused_words
  FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
  GROUP BY window_start, window_end
);
