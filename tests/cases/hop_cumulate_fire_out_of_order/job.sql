-- Around a clock change of half an hour, later windows fire before earlier ones, and so without slices or twice.
SET 'table.local-time-zone' = 'Australia/Lord_Howe';

CREATE TABLE events (
  ts TIMESTAMP_LTZ(3),
  qty INT,
  WATERMARK FOR ts AS ts
) WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE hop_results (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  row_count BIGINT,
  qty_sum INT
) WITH ('connector'='filesystem', 'path'='output/hop_results', 'format'='json');

CREATE TABLE cumulate_results (
  window_start TIMESTAMP(3),
  window_end TIMESTAMP(3),
  row_count BIGINT,
  qty_sum INT
) WITH ('connector'='filesystem', 'path'='output/cumulate_results', 'format'='json');

EXECUTE STATEMENT SET BEGIN

INSERT INTO hop_results
SELECT window_start, window_end, COUNT(*), SUM(qty)
FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '20' MINUTE, INTERVAL '40' MINUTE))
GROUP BY window_start, window_end;

INSERT INTO cumulate_results
SELECT window_start, window_end, COUNT(*), SUM(qty)
FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE))
GROUP BY window_start, window_end;

END;
