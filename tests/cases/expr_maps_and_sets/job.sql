-- MAP functions, set operations on arrays, and character class tests.
CREATE TABLE events (word STRING, left_items ARRAY<INT>, right_items ARRAY<INT>, scores MAP<STRING, INT>)
WITH ('connector'='filesystem', 'path'='input/events', 'format'='json');

CREATE TABLE maps (parsed MAP<STRING, STRING>, piped MAP<STRING, STRING>, entry STRING, names ARRAY<STRING>, amounts ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/maps', 'format'='json');
INSERT INTO maps 
SELECT STR_TO_MAP(word), STR_TO_MAP(word, '\|', ':'), STR_TO_MAP(word)['k'], MAP_KEYS(scores), MAP_VALUES(scores) FROM events;

CREATE TABLE set_operations (united ARRAY<INT>, common ARRAY<INT>, remaining ARRAY<INT>)
WITH ('connector'='filesystem', 'path'='output/set_operations', 'format'='json');
INSERT INTO set_operations 
SELECT ARRAY_UNION(left_items, right_items), ARRAY_INTERSECT(left_items, right_items), ARRAY_EXCEPT(left_items, right_items)
FROM events;

CREATE TABLE classes (word STRING, is_letters BOOLEAN, is_digits BOOLEAN)
WITH ('connector'='filesystem', 'path'='output/classes', 'format'='json');
INSERT INTO classes SELECT word, IS_ALPHA(word), IS_DIGIT(word) FROM events;
