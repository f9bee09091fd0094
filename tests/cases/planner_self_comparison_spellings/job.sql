-- A filter that compares a column with itself keeps a NULL also through IN, or a TRY_CAST to the column's type.
CREATE TABLE events (id INT, tag STRING, code VARCHAR(5), n INT, d DOUBLE, ts TIMESTAMP(3))
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE try_cast_string (id INT) WITH ('connector'='filesystem', 'path'='output/try_cast_string', 'format'='json');
CREATE TABLE try_cast_double (id INT) WITH ('connector'='filesystem', 'path'='output/try_cast_double', 'format'='json');
CREATE TABLE try_cast_timestamp (id INT) WITH ('connector'='filesystem', 'path'='output/try_cast_timestamp', 'format'='json');
CREATE TABLE try_cast_negated (id INT) WITH ('connector'='filesystem', 'path'='output/try_cast_negated', 'format'='json');
CREATE TABLE try_cast_wider (id INT) WITH ('connector'='filesystem', 'path'='output/try_cast_wider', 'format'='json');
CREATE TABLE plain_cast (id INT) WITH ('connector'='filesystem', 'path'='output/plain_cast', 'format'='json');
CREATE TABLE in_list (id INT) WITH ('connector'='filesystem', 'path'='output/in_list', 'format'='json');
CREATE TABLE not_in_list (id INT) WITH ('connector'='filesystem', 'path'='output/not_in_list', 'format'='json');
CREATE TABLE projected_timestamp (id INT) WITH ('connector'='filesystem', 'path'='output/projected_timestamp', 'format'='json');

EXECUTE STATEMENT SET BEGIN
INSERT INTO try_cast_string SELECT id FROM events WHERE TRY_CAST(tag AS STRING) = tag;
INSERT INTO try_cast_double SELECT id FROM events WHERE d >= TRY_CAST(d AS DOUBLE);
INSERT INTO try_cast_timestamp SELECT id FROM events WHERE TRY_CAST(ts AS TIMESTAMP(3)) = ts;
INSERT INTO try_cast_negated SELECT id FROM events WHERE NOT (TRY_CAST(n AS INT) <> n);
INSERT INTO try_cast_wider SELECT id FROM events WHERE TRY_CAST(code AS STRING) = code;
INSERT INTO plain_cast SELECT id FROM events WHERE CAST(tag AS STRING) = tag;
INSERT INTO in_list SELECT id FROM events WHERE n IN (7, n);
INSERT INTO not_in_list SELECT id FROM events WHERE (n NOT IN (n, 7)) IS NOT NULL;
INSERT INTO projected_timestamp SELECT id FROM (SELECT id, ts, TRY_CAST(ts AS TIMESTAMP(3)) AS cast_ts FROM events) WHERE cast_ts = ts;
END;
