-- ARRAY_AGG keeps NULL unless told otherwise, and merges as LISTAGG does.
CREATE TABLE events (id INT, k INT, s STRING, ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts - INTERVAL '4' SECOND)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE tumbling (k INT, window_end TIMESTAMP(3), a ARRAY<STRING>, b ARRAY<STRING>, c ARRAY<ROW<id INT, s STRING>>, d ARRAY<STRING>)
WITH ('connector'='filesystem', 'path'='output/tumbling', 'format'='json');
INSERT INTO tumbling
SELECT k, window_end, ARRAY_AGG(s), ARRAY_AGG(s IGNORE NULLS), ARRAY_AGG(ROW(id, s)) FILTER (WHERE id > 20), ARRAY_AGG(DISTINCT s)
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end;

CREATE TABLE hopping (k INT, window_end TIMESTAMP(3), a ARRAY<STRING>, b ARRAY<STRING>, c ARRAY<ROW<id INT, s STRING>>)
WITH ('connector'='filesystem', 'path'='output/hopping', 'format'='json');
INSERT INTO hopping
SELECT k, window_end, ARRAY_AGG(s), ARRAY_AGG(s IGNORE NULLS), ARRAY_AGG(ROW(id, s)) FILTER (WHERE id > 20)
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '10' SECOND)) GROUP BY k, window_start, window_end;

CREATE TABLE cumulating (k INT, window_end TIMESTAMP(3), a ARRAY<STRING>, b ARRAY<STRING>, c ARRAY<ROW<id INT, s STRING>>)
WITH ('connector'='filesystem', 'path'='output/cumulating', 'format'='json');
INSERT INTO cumulating
SELECT k, window_end, ARRAY_AGG(s), ARRAY_AGG(s IGNORE NULLS), ARRAY_AGG(ROW(id, s)) FILTER (WHERE id > 20)
FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND)) GROUP BY k, window_start, window_end;

CREATE TABLE sessions (k INT, window_end TIMESTAMP(3), a ARRAY<STRING>, b ARRAY<STRING>, c ARRAY<ROW<id INT, s STRING>>)
WITH ('connector'='filesystem', 'path'='output/sessions', 'format'='json');
INSERT INTO sessions
SELECT k, window_end, ARRAY_AGG(s), ARRAY_AGG(s IGNORE NULLS), ARRAY_AGG(ROW(id, s)) FILTER (WHERE id > 20)
FROM TABLE(SESSION(TABLE events PARTITION BY k, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY k, window_start, window_end;
