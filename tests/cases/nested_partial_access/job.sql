-- Queries that read only parts of nested values. Each has its own table, so that no other query makes it decode more.
CREATE TABLE orders (
  id INT,
  items ARRAY<ROW<name STRING, price DECIMAL(6, 2), parts ARRAY<ROW<code STRING, weight INT>>, labels MAP<STRING, INT>>>,
  by_name MAP<STRING, ROW<name STRING, price DECIMAL(6, 2), parts ARRAY<ROW<code STRING, weight INT>>, labels MAP<STRING, INT>>>,
  matrix ARRAY<ARRAY<ROW<code STRING, weight INT>>>
) WITH ('connector'='filesystem', 'path'='input/orders', 'format'='json');
CREATE TABLE lengths_input LIKE orders;
CREATE TABLE lengths (id INT, item_count INT, key_count INT, has_first BOOLEAN) WITH ('connector'='filesystem', 'path'='output/lengths', 'format'='json');
CREATE TABLE by_key_input LIKE orders;
CREATE TABLE by_key (id INT, name STRING, price DECIMAL(6, 2), label INT, lacks_c BOOLEAN) WITH ('connector'='filesystem', 'path'='output/by_key', 'format'='json');
CREATE TABLE by_column_input LIKE orders;
CREATE TABLE by_column (id INT, name STRING, price DECIMAL(6, 2), weight INT) WITH ('connector'='filesystem', 'path'='output/by_column', 'format'='json');
CREATE TABLE filtered_input LIKE orders;
CREATE TABLE filtered (id INT, price DECIMAL(6, 2)) WITH ('connector'='filesystem', 'path'='output/filtered', 'format'='json');
CREATE TABLE padded_input LIKE orders;
CREATE TABLE padded (id INT, name STRING, part_count INT) WITH ('connector'='filesystem', 'path'='output/padded', 'format'='json');
CREATE TABLE deep_input LIKE orders;
CREATE TABLE deep (id INT, code STRING) WITH ('connector'='filesystem', 'path'='output/deep', 'format'='json');
CREATE TABLE whole_input LIKE orders;
CREATE TABLE whole (id INT, parts ARRAY<ROW<code STRING, weight INT>>, labels MAP<STRING, INT>, code STRING) WITH ('connector'='filesystem', 'path'='output/whole', 'format'='json');
CREATE TABLE entries_input LIKE orders;
CREATE TABLE entries (id INT, entry_key STRING, price DECIMAL(6, 2)) WITH ('connector'='filesystem', 'path'='output/entries', 'format'='json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO lengths SELECT id, CARDINALITY(items), CARDINALITY(by_name), items[1] IS NOT NULL FROM lengths_input;
INSERT INTO by_key SELECT id, by_name['a'].name, by_name['b'].price, by_name['name'].labels['b'], by_name['c'] IS NULL FROM by_key_input;
INSERT INTO by_column SELECT id, items[MOD(id, 4)].name, by_name[items[1].name].price, matrix[MOD(id, 2) + 1][1].weight FROM by_column_input;
INSERT INTO filtered SELECT id, price FROM filtered_input, UNNEST(items) AS i (name, price, parts, labels) WHERE labels['a'] > 2 OR name = 'b';
INSERT INTO padded SELECT id, name, CARDINALITY(parts) FROM padded_input LEFT JOIN UNNEST(items) AS i (name, price, parts, labels) ON TRUE;
INSERT INTO deep SELECT id, code FROM deep_input, UNNEST(items) AS i (name, price, parts, labels),
  UNNEST(parts) AS p (code, weight);
INSERT INTO whole SELECT id, parts, labels, parts[1].code FROM whole_input, UNNEST(items) AS i (name, price, parts, labels);
INSERT INTO entries SELECT id, entry_key, e.item.price FROM entries_input, UNNEST(by_name) AS e (entry_key, item);
END;
