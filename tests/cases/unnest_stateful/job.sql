-- The elements of one record reach every order-sensitive operator in their order.
CREATE TABLE requests (
  id BIGINT, time_ms BIGINT, items ARRAY<ROW<name STRING, price DOUBLE>>, tags ARRAY<STRING>, labels MAP<STRING, INT>,
  event_time AS TO_TIMESTAMP_LTZ(time_ms, 3), WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND
) WITH ('connector'='filesystem', 'path'='input/requests', 'format'='json');
CREATE VIEW impressions AS SELECT id, event_time, name, price FROM requests CROSS JOIN UNNEST(items) AS item (name, price);
CREATE TABLE sums (window_end TIMESTAMP(3), name STRING, total DOUBLE, mean DOUBLE, ids STRING) WITH ('connector'='filesystem', 'path'='output/sums', 'format'='json');
CREATE TABLE hops (window_end TIMESTAMP(3), total DOUBLE, request_count BIGINT) WITH ('connector'='filesystem', 'path'='output/hops', 'format'='json');
CREATE TABLE sessions (window_end TIMESTAMP(3), name STRING, total DOUBLE) WITH ('connector'='filesystem', 'path'='output/sessions', 'format'='json');
CREATE TABLE ranks (window_end TIMESTAMP(3), id BIGINT, price DOUBLE, row_index BIGINT) WITH ('connector'='filesystem', 'path'='output/ranks', 'format'='json');
CREATE TABLE last_rows (window_end TIMESTAMP(3), id BIGINT, price DOUBLE) WITH ('connector'='filesystem', 'path'='output/last_rows', 'format'='json');
CREATE TABLE first_rows (id BIGINT, price DOUBLE) WITH ('connector'='filesystem', 'path'='output/first_rows', 'format'='json');
CREATE TABLE numbered_rows (id BIGINT, name STRING, element_number INT) WITH ('connector'='filesystem', 'path'='output/numbered_rows', 'format'='json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO sums SELECT window_end, name, SUM(price), AVG(price), LISTAGG(CAST(price AS STRING)) FROM TABLE(TUMBLE(TABLE impressions, DESCRIPTOR(event_time), INTERVAL '4' SECOND)) GROUP BY window_start, window_end, name;
INSERT INTO hops SELECT window_end, SUM(price), COUNT(DISTINCT id) FROM TABLE(HOP(TABLE impressions, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '6' SECOND)) GROUP BY window_start, window_end;
INSERT INTO sessions SELECT window_end, name, SUM(price) FROM TABLE(SESSION(TABLE impressions PARTITION BY name, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, name;
INSERT INTO ranks SELECT window_end, id, price, row_index FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY id) AS row_index FROM TABLE(TUMBLE(TABLE impressions, DESCRIPTOR(event_time), INTERVAL '4' SECOND))) WHERE row_index <= 3;
INSERT INTO last_rows SELECT window_end, id, price FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, id ORDER BY event_time DESC) AS row_index FROM TABLE(TUMBLE(TABLE impressions, DESCRIPTOR(event_time), INTERVAL '4' SECOND))) WHERE row_index = 1;
INSERT INTO first_rows SELECT id, price FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY event_time) AS row_index FROM impressions) WHERE row_index = 1;
INSERT INTO numbered_rows SELECT id, name, element_number FROM requests, UNNEST(items) WITH ORDINALITY AS item (name, price, element_number);
END;
