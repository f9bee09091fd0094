-- Digits outside ASCII in numbers and dates, and word boundaries next to combining marks.
CREATE TABLE events (word STRING, qty INT, price DECIMAL(5, 1))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE results (qty INT, price DECIMAL(5, 1), as_int INT, as_decimal DECIMAL(30, 1), as_seconds BIGINT, boundaries STRING, others STRING)
WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results 
SELECT qty, price, TRY_CAST(word AS INT), TRY_CAST(word AS DECIMAL(30, 1)), UNIX_TIMESTAMP(word),
  REGEXP_REPLACE(word, '\b', '|'), REGEXP_REPLACE(word, '\B', '|') FROM events;
