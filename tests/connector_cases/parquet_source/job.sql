CREATE TABLE samples (rowId INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, score DOUBLE, price DECIMAL(12, 4),
  total DECIMAL(38, 10), note STRING, content BYTES, due_date DATE, due_time TIME, created TIMESTAMP(3), updated TIMESTAMP(6),
  instant TIMESTAMP_LTZ(3), tags ARRAY<STRING>, prices MAP<STRING, DECIMAL(6, 2)>, owner ROW<name STRING, since DATE>,
  items ARRAY<ROW<id INT, codes ARRAY<BIGINT>>>)
WITH ('connector' = 'filesystem', 'format' = 'json');
CREATE TABLE int96 WITH ('path' = 'input/int96', 'format' = 'parquet') LIKE samples;
CREATE TABLE int96_rows WITH ('path' = 'output/int96') LIKE samples;
INSERT INTO int96_rows SELECT * FROM int96;
CREATE TABLE micros WITH ('path' = 'input/micros', 'format' = 'parquet', 'parquet.utc-timezone' = 'true') LIKE samples;
CREATE TABLE micros_rows WITH ('path' = 'output/micros') LIKE samples;
INSERT INTO micros_rows SELECT * FROM micros;
CREATE TABLE millis WITH ('path' = 'input/millis', 'format' = 'parquet') LIKE samples;
CREATE TABLE millis_rows WITH ('path' = 'output/millis') LIKE samples;
INSERT INTO millis_rows SELECT * FROM millis;
CREATE TABLE utc_int96 WITH ('path' = 'input/utc_int96', 'format' = 'parquet', 'parquet.utc-timezone' = 'true') LIKE samples;
CREATE TABLE utc_int96_rows WITH ('path' = 'output/utc_int96') LIKE samples;
INSERT INTO utc_int96_rows SELECT * FROM utc_int96;
