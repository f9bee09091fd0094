-- A JSON sink writes half of a cut pair as an escape. State, a union and functions of bytes take it for '?'.
CREATE TABLE texts (id INT, word STRING, other STRING, doc STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/texts', 'format' = 'json');
CREATE TABLE copies (a STRING, b STRING, c STRING, d STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/copies', 'format' = 'json');
CREATE TABLE keys (a STRING, b STRING, c STRING, d STRING, row_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/keys', 'format' = 'json');
CREATE TABLE united (a STRING, b STRING, c STRING, d STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/united', 'format' = 'json');
CREATE TABLE results (a STRING, b STRING, c STRING, d STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE TABLE uses (a STRING, b INT, c BOOLEAN)
WITH ('connector' = 'filesystem', 'path' = 'output/uses', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO copies SELECT LPAD(word, 2, '*'), UPPER(RPAD(word, 9, '😀')), OVERLAY(word PLACING '' FROM 2 FOR 2), JSON_VALUE(doc, '$.n') FROM texts;
INSERT INTO keys SELECT LPAD(word, 2, '*'), UPPER(RPAD(word, 9, '😀')), OVERLAY(word PLACING '' FROM 2 FOR 2), JSON_VALUE(doc, '$.n'), COUNT(*)
  FROM TUMBLE(TABLE texts, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
  GROUP BY LPAD(word, 2, '*'), UPPER(RPAD(word, 9, '😀')), OVERLAY(word PLACING '' FROM 2 FOR 2), JSON_VALUE(doc, '$.n'), window_start, window_end;
INSERT INTO united SELECT LPAD(word, 2, '*'), UPPER(RPAD(word, 9, '😀')), OVERLAY(word PLACING '' FROM 2 FOR 2), JSON_VALUE(doc, '$.n') FROM texts
  UNION ALL SELECT word, other, doc, word FROM texts;
INSERT INTO results SELECT LPAD(word, 2, '*'), UPPER(RPAD(word, 9, '😀')), OVERLAY(word PLACING '' FROM 2 FOR 2), JSON_VALUE(doc, '$.n')
  FROM (SELECT MAX(word) AS word, MAX(doc) AS doc FROM TUMBLE(TABLE texts, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY id, window_start, window_end);
INSERT INTO uses SELECT CONCAT(JSON_VALUE(doc, '$.n'), ''), CHAR_LENGTH(LPAD(word, 2, '*')), JSON_VALUE(doc, '$.n') LIKE 'a_' FROM texts WHERE JSON_VALUE(doc, '$.n') <> 'x';
END;
