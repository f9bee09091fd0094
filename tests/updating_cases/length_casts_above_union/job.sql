-- Flink computes these casts in each input of the union, and omits them where the column is declared to fit.
CREATE TABLE texts (s STRING, c CHAR(5), v VARCHAR(3))
  WITH ('connector'='filesystem', 'path'='input/texts', 'format'='json');
CREATE VIEW united AS
  SELECT 1 AS k, s AS x FROM texts UNION ALL (SELECT 2, c FROM texts UNION ALL SELECT 3, s FROM texts)
  UNION ALL SELECT 4, v FROM texts;

CREATE TABLE padded (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='padded');
INSERT INTO padded SELECT k, CAST(x AS CHAR(5)) FROM united;

CREATE TABLE tried (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='tried');
INSERT INTO tried SELECT k, TRY_CAST(x AS VARCHAR(5)) FROM united;

CREATE TABLE own_type (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='own_type');
INSERT INTO own_type SELECT k, CAST(TRY_CAST(x AS STRING) AS VARCHAR(5)) FROM united;

CREATE TABLE aggregated (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='aggregated');
INSERT INTO aggregated SELECT k, MAX(CAST(x AS CHAR(5))) FROM united GROUP BY k;

CREATE TABLE ranked (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='ranked');
INSERT INTO ranked SELECT k, y FROM (
  SELECT k, CAST(x AS VARCHAR(5)) AS y, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) AS row_num FROM united)
  WHERE row_num = 1;

CREATE TABLE left_key (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='left_key');
INSERT INTO left_key SELECT k, s FROM united JOIN texts ON CAST(x AS VARCHAR(5)) = v;

CREATE TABLE both_keys (k INT, value_text STRING, PRIMARY KEY (k) NOT ENFORCED)
  WITH ('connector'='print', 'print-identifier'='both_keys');
INSERT INTO both_keys SELECT a.k, b.x FROM united a JOIN united b
  ON CAST(b.x AS VARCHAR(5)) = CAST(a.x AS CHAR(5)) AND a.k <= b.k AND b.k < 3;
