CREATE TABLE all_types (rowId integer, flag boolean, tiny smallint, small smallint, big bigint, single real, score double precision,
  price numeric(12, 4), total numeric, note text, content bytea, due_date date, due_time time, created timestamp(3), updated timestamp);
INSERT INTO all_types VALUES
  (0, true, 127, 32767, 9223372036854775807, 0.1, 1e21, 99999999.9999, 1.00000000005, E'tab\t line\n slash\\ \\N \b\f é 😀',
   '\x0001ff5c0a', '2025-02-28', '23:59:59.789', '2025-01-01 12:00:00.123', '2025-01-01 12:00:00.123456'),
  (1, false, -128, -32768, -9223372036854775808, 'NaN', '-Infinity', -0.0001, 1e30, '', '', '1969-12-31', '00:00:00',
   '1969-12-31 23:59:59.999', '9999-12-31 23:59:59.999999');
INSERT INTO all_types (rowId) VALUES (2);
CREATE VIEW other_types AS SELECT 'a'::char(3) AS code, '{"a":1}'::jsonb AS document,
  '6f1c0d52-8a67-4b0e-9d53-0c2f3a1b7e94'::uuid AS id, '2025-01-01 12:00:00+02'::timestamptz AS created;
