-- Generated from seed 917.
SET 'table.local-time-zone' = 'UTC';

CREATE TABLE t0 (id INT, k INT, p INT, q INT, r INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/t0', 'format'='json');

CREATE TABLE t1 (id INT, k INT, p INT, q INT, r INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/t1', 'format'='json');

CREATE TABLE t0_other (id INT, k INT, p INT, q INT, r INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/t0_other', 'format'='json');

CREATE TABLE t1_other (id INT, k INT, p INT, q INT, r INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/t1_other', 'format'='json');

CREATE TABLE small (id INT, k INT, p INT, q INT, r INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/small', 'format'='json');

CREATE TABLE sink1 (
  q INT,
  k INT
) WITH ('connector'='filesystem', 'path'='output/sink1', 'format'='json');
CREATE VIEW sink1_0 AS SELECT k, p, q, r FROM t0;
CREATE VIEW sink1_1 AS SELECT k, p, q, r FROM t1;
CREATE VIEW sink1_2 AS SELECT /*+ STATE_TTL('a' = '4 s', 'b' = '3 s') */ b.k AS k, b.k AS p, (IFNULL(b.r, a.q)) AS q, a.r AS r FROM sink1_0 a JOIN sink1_1 b ON a.k = b.k;

INSERT INTO sink1
SELECT q AS q, k AS k FROM sink1_2;
