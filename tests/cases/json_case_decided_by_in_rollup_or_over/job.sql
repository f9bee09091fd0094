-- A filter decides the CASE, so Flink embeds its constructor as JSON.
CREATE TABLE t (id INT, country STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector'='filesystem', 'path'='input/t', 'format'='json');
CREATE TABLE memberships (document STRING)
WITH ('connector'='filesystem', 'path'='output/memberships', 'format'='json');
INSERT INTO memberships SELECT JSON_OBJECT('a' VALUE CASE WHEN country = 'US' THEN JSON_OBJECT('n' VALUE id) END)
FROM t WHERE country IN ('US');
CREATE TABLE subtotals (document STRING)
WITH ('connector'='filesystem', 'path'='output/subtotals', 'format'='json');
INSERT INTO subtotals SELECT JSON_OBJECT('a' VALUE CASE WHEN country = 'US' THEN JSON_OBJECT('n' VALUE COUNT(*)) END)
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end, ROLLUP (country) HAVING country = 'US';
CREATE TABLE counts (document STRING)
WITH ('connector'='filesystem', 'path'='output/counts', 'format'='json');
INSERT INTO counts SELECT JSON_OBJECT('a' VALUE CASE WHEN country = 'US' THEN JSON_OBJECT('n' VALUE COUNT(*) OVER (ORDER BY ts)) END)
FROM t WHERE country = 'US';
