CREATE SCHEMA results;
CREATE TABLE results.all_types (rowId integer, flag boolean, tiny smallint, small smallint, big bigint, single real, score double precision,
  price numeric(12, 4), total numeric, note text, content bytea, due_date date, due_time time, created timestamp(3), updated timestamp);
CREATE TABLE results.totals (window_start timestamp, account text, total numeric(12, 4), PRIMARY KEY (window_start, account));
INSERT INTO results.totals VALUES ('2025-01-01 00:00:00', 'account 0', -1);
CREATE TABLE results.accounts (window_end timestamp, account text, PRIMARY KEY (account, window_end));
