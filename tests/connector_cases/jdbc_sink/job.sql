CREATE TABLE samples (rowId INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, score DOUBLE, price DECIMAL(12, 4),
  total DECIMAL(38, 10), note STRING, content BYTES, due_date DATE, due_time TIME, created TIMESTAMP(3), updated TIMESTAMP(6))
WITH ('connector' = 'filesystem', 'path' = 'input/samples.json', 'format' = 'json');
CREATE TABLE charges (account STRING, price DECIMAL(12, 4), ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/charges.csv', 'format' = 'csv');
CREATE TABLE all_types (rowId INT, flag BOOLEAN, tiny TINYINT, small SMALLINT, big BIGINT, single FLOAT, score DOUBLE, price DECIMAL(12, 4),
  total DECIMAL(38, 10), note STRING, content BYTES, due_date DATE, due_time TIME, created TIMESTAMP(3), updated TIMESTAMP(6))
WITH ('connector' = 'jdbc', 'url' = '${env:DATABASE_URL}', 'table-name' = 'results.All_Types',
  'username' = 'billing', 'password' = '${env:BILLING_PASSWORD}');
CREATE TABLE totals (window_start TIMESTAMP(3), account STRING, total DECIMAL(12, 4), PRIMARY KEY (window_start, account) NOT ENFORCED)
WITH ('connector' = 'jdbc', 'url' = '${env:DATABASE_URL}', 'table-name' = 'results.totals',
  'username' = 'billing', 'password' = '${env:BILLING_PASSWORD}');
CREATE TABLE accounts (window_end TIMESTAMP(3), account STRING, PRIMARY KEY (window_end, account) NOT ENFORCED)
WITH ('connector' = 'jdbc', 'url' = '${env:DATABASE_URL}', 'table-name' = 'results.accounts',
  'username' = 'billing', 'password' = '${env:BILLING_PASSWORD}');
INSERT INTO all_types SELECT * FROM samples;
INSERT INTO totals SELECT window_start, account, SUM(price)
FROM CUMULATE(TABLE charges, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '20' SECOND) GROUP BY window_start, window_end, account;
INSERT INTO accounts SELECT window_end, account
FROM TUMBLE(TABLE charges, DESCRIPTOR(ts), INTERVAL '20' SECOND) GROUP BY window_start, window_end, account;
