-- An unused variance below a Top-N still rewrites AVG to a 32-bit sum, unless a select list computes a column.
CREATE TABLE events (event_time TIMESTAMP(3), item INT, quantity INT, WATERMARK FOR event_time AS event_time)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE VIEW item_totals AS
SELECT item, AVG(quantity) AS average, VAR_POP(quantity) AS spread, window_start, window_end
FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY item, window_start, window_end;

CREATE TABLE all_columns (average INT)
WITH ('connector'='filesystem', 'path'='output/all_columns', 'format'='json');

CREATE TABLE selected_columns (average INT)
WITH ('connector'='filesystem', 'path'='output/selected_columns', 'format'='json');

CREATE TABLE computed_select_list (average INT)
WITH ('connector'='filesystem', 'path'='output/computed_select_list', 'format'='json');

CREATE TABLE computed_subquery (average INT)
WITH ('connector'='filesystem', 'path'='output/computed_subquery', 'format'='json');

INSERT INTO all_columns SELECT average FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY average) AS row_rank
  FROM item_totals
) WHERE row_rank <= 3;

INSERT INTO selected_columns SELECT average FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY average) AS row_rank
  FROM (SELECT item, average, window_start, window_end FROM item_totals)
) WHERE row_rank <= 3;

INSERT INTO computed_select_list SELECT average FROM (
  SELECT average, item * 2 AS doubled, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY average) AS row_rank
  FROM item_totals
) WHERE row_rank <= 3;

INSERT INTO computed_subquery SELECT average FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY average) AS row_rank
  FROM (SELECT item * 2 AS doubled, average, window_start, window_end FROM item_totals)
) WHERE row_rank <= 3;
