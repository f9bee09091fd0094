-- A lower bound below 1 makes Flink run a Top-N, in which the earlier of equal times wins and no row is late.
CREATE TABLE updates (id INT, k INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector'='filesystem', 'path'='input/updates', 'format'='json');

CREATE TABLE negative (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='negative');
INSERT INTO negative SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM updates)
  WHERE row_num > -1 AND row_num < 2;

CREATE TABLE ascending (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='ascending');
INSERT INTO ascending SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts ASC) AS row_num FROM updates)
  WHERE row_num BETWEEN 0 AND 1;

CREATE TABLE positive (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='positive');
INSERT INTO positive SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM updates)
  WHERE row_num > 0 AND row_num <= 1;

CREATE TABLE equated (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='equated');
INSERT INTO equated SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM updates)
  WHERE row_num >= -5 AND row_num = 1;

CREATE TABLE without_zero (k INT, value_id INT, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='without_zero');
INSERT INTO without_zero SELECT k, id FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS row_num FROM updates)
  WHERE row_num BETWEEN 0 AND 1 AND row_num <> 0;
