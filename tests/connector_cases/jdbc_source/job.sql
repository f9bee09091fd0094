CREATE TABLE all_types (rowId INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, score DOUBLE, price DECIMAL(12, 4),
  total DECIMAL(38, 10), note STRING, content BYTES, due_date DATE, due_time TIME, created TIMESTAMP(3), updated TIMESTAMP(6))
WITH ('connector' = 'jdbc', 'url' = '${env:DATABASE_URL}', 'table-name' = 'all_types',
  'username' = 'billing', 'password' = '${env:BILLING_PASSWORD}');
CREATE TABLE other_types (code STRING, document STRING, id STRING, created TIMESTAMP(3))
WITH ('connector' = 'jdbc', 'url' = '${env:DATABASE_URL}', 'table-name' = 'other_types',
  'username' = 'billing', 'password' = '${env:BILLING_PASSWORD}');
CREATE TABLE all_rows WITH ('connector' = 'filesystem', 'path' = 'output/all_rows', 'format' = 'json') LIKE all_types (EXCLUDING OPTIONS);
CREATE TABLE other_rows WITH ('connector' = 'filesystem', 'path' = 'output/other_rows', 'format' = 'json') LIKE other_types (EXCLUDING OPTIONS);
INSERT INTO all_rows SELECT * FROM all_types;
INSERT INTO other_rows SELECT * FROM other_types;
