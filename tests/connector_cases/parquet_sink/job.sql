CREATE TABLE samples (rowId INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, score DOUBLE, price DECIMAL(12, 4),
  total DECIMAL(38, 10), note STRING, content BYTES, due_date DATE, due_time TIME, created TIMESTAMP(3), updated TIMESTAMP(6),
  instant TIMESTAMP_LTZ(3), tags ARRAY<STRING>, prices MAP<STRING, DECIMAL(6, 2)>, owner ROW<name STRING, since DATE>,
  items ARRAY<ROW<id INT, codes ARRAY<BIGINT>>>)
WITH ('connector' = 'filesystem', 'path' = 'input/samples.json', 'format' = 'json');
CREATE TABLE int96 WITH ('path' = 'output/int96', 'format' = 'parquet') LIKE samples;
INSERT INTO int96 SELECT * FROM samples;
CREATE TABLE micros WITH ('path' = 'output/micros', 'format' = 'parquet',
  'parquet.write.int64.timestamp' = 'true', 'parquet.utc-timezone' = 'true', 'parquet.compression' = 'GZIP') LIKE samples;
INSERT INTO micros SELECT * FROM samples;
CREATE TABLE millis WITH ('path' = 'output/millis', 'format' = 'parquet',
  'parquet.write.int64.timestamp' = 'true', 'parquet.timestamp.time.unit' = 'millis', 'parquet.compression' = 'UNCOMPRESSED') LIKE samples;
INSERT INTO millis SELECT * FROM samples;
CREATE TABLE utc_int96 WITH ('path' = 'output/utc_int96', 'format' = 'parquet', 'parquet.utc-timezone' = 'true') LIKE samples;
INSERT INTO utc_int96 SELECT * FROM samples;
