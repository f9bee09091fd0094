CREATE DATABASE samples;
USE samples;
CREATE TABLE numbers (id TINYINT, label STRING, price DECIMAL(6, 2), ratio DOUBLE, fixed INT, absent BIGINT, codes ARRAY<INT>)
WITH ('connector' = 'datagen',
  'fields.id.kind' = 'sequence', 'fields.id.start' = '-2', 'fields.id.end' = '100',
  'fields.label.kind' = 'sequence', 'fields.label.start' = '8', 'fields.label.end' = '12',
  'fields.price.min' = '98.001', 'fields.price.max' = '98.002',
  'fields.ratio.kind' = 'sequence', 'fields.ratio.start' = '0', 'fields.ratio.end' = '9',
  'fields.fixed.min' = '7', 'fields.fixed.max' = '7', 'fields.absent.null-rate' = '1',
  'fields.codes.element.min' = '1', 'fields.codes.element.max' = '1');
CREATE VIEW labelled AS SELECT numbers.* FROM numbers;
USE default_database;
CREATE TABLE numbers WITH ('connector' = 'filesystem', 'path' = 'output/numbers', 'format' = 'json') LIKE samples.numbers (EXCLUDING OPTIONS);
INSERT INTO numbers SELECT * FROM default_catalog.samples.labelled;
