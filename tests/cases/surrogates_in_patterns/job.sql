-- Regular expressions, LIKE, JSON_VALUE and equalities of computed strings see an unpaired surrogate.
CREATE TABLE texts (id INT, word STRING, other STRING, doc STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input/texts', 'format' = 'json');
CREATE TABLE strings (a STRING, b STRING, c STRING, d STRING, e STRING, f STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/strings', 'format' = 'json');
CREATE TABLE tests (id INT, a BOOLEAN, b BOOLEAN, c BOOLEAN, d BOOLEAN, e INT)
WITH ('connector' = 'filesystem', 'path' = 'output/tests', 'format' = 'json');
CREATE TABLE selected (word STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/selected', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO strings SELECT REGEXP_EXTRACT(word, 'a(.)', 1), REGEXP_REPLACE(word, '\p{Punct}', ''), UPPER(REGEXP_REPLACE(word, 'a', other)),
  CONCAT(REGEXP_REPLACE(word, '[?]', '!'), 'x'), JSON_VALUE(doc, '$.n'), word FROM texts;
INSERT INTO tests SELECT id, word LIKE other, LOWER(word) = LOWER(other), JSON_VALUE(doc, '$.n') = 'a?', REGEXP(word, '\?'), REGEXP_COUNT(word, '[^\x00-\x7f]') FROM texts;
INSERT INTO selected SELECT word FROM texts WHERE NOT REGEXP(word, '\?');
END;
