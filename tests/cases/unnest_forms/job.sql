-- UNNEST of rows, scalars and maps, with ordinality and as a left join. A NULL ROW element is skipped.
CREATE TABLE requests (
  id BIGINT, time_ms BIGINT, items ARRAY<ROW<name STRING, price DOUBLE>>, tags ARRAY<STRING>, labels MAP<STRING, INT>,
  event_time AS TO_TIMESTAMP_LTZ(time_ms, 3), WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/requests', 'format'='json');
CREATE VIEW impressions AS SELECT id, event_time, name, price FROM requests CROSS JOIN UNNEST(items) AS item (name, price);
CREATE TABLE of_rows (id BIGINT, name STRING, price DOUBLE) WITH ('connector'='filesystem', 'path'='output/of_rows', 'format'='json');
CREATE TABLE of_scalars (id BIGINT, tag STRING, element_number INT) WITH ('connector'='filesystem', 'path'='output/of_scalars', 'format'='json');
CREATE TABLE of_map (id BIGINT, label STRING, amount INT, element_number INT) WITH ('connector'='filesystem', 'path'='output/of_map', 'format'='json');
CREATE TABLE padded (id BIGINT, name STRING) WITH ('connector'='filesystem', 'path'='output/padded', 'format'='json');
CREATE TABLE padded_filtered (id BIGINT, tag STRING) WITH ('connector'='filesystem', 'path'='output/padded_filtered', 'format'='json');
CREATE TABLE twice (id BIGINT, name STRING, tag STRING) WITH ('connector'='filesystem', 'path'='output/twice', 'format'='json');
CREATE TABLE computed (id BIGINT, word STRING) WITH ('connector'='filesystem', 'path'='output/computed', 'format'='json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO of_rows SELECT id, item.* FROM requests, UNNEST(items) AS item;
INSERT INTO of_scalars SELECT id, tag, element_number FROM requests, UNNEST(tags) WITH ORDINALITY AS t (tag, element_number) WHERE id <> 3;
INSERT INTO of_map SELECT id, t.* FROM requests, UNNEST(labels) WITH ORDINALITY AS t (label, amount, element_number);
INSERT INTO padded SELECT id, name FROM requests LEFT JOIN UNNEST(items) AS item (name, price) ON TRUE;
INSERT INTO padded_filtered SELECT id, tag FROM requests LEFT JOIN UNNEST(tags) AS t (tag) ON TRUE WHERE tag <> 'x';
INSERT INTO twice SELECT id, name, tag FROM requests, UNNEST(items) AS item (name, price), UNNEST(tags) AS t (tag) WHERE price > 0;
INSERT INTO computed SELECT id, word FROM requests, UNNEST(SPLIT(tags[1], ' ')) AS t (word);
END;
