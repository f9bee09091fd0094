CREATE TABLE t (id INT, n BIGINT, x DECIMAL(10, 2), d DOUBLE, s STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE o (c0 INT, c1 BOOLEAN, c2 TIMESTAMP(3)) WITH ('connector'='filesystem','path'='output/o','format'='json');
INSERT INTO o WITH v AS (SELECT id, ts, JSON_VALUE(s, '$.q') AS q FROM t) SELECT id, q = 'why?', window_end FROM TABLE(TUMBLE(TABLE v, DESCRIPTOR(ts), INTERVAL '1' MINUTE));
