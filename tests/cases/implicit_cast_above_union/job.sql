-- Flink omits the cast to the element's type where the column is declared to fit, so 'keyword' does not match.
CREATE TABLE texts (s STRING, v VARCHAR(3))
  WITH ('connector'='filesystem', 'path'='input/texts', 'format'='json');
CREATE TABLE results (s STRING)
  WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
INSERT INTO results SELECT s FROM (SELECT s FROM texts UNION ALL SELECT v FROM texts)
  WHERE ARRAY_CONTAINS(ARRAY['a', 'key'], s);
