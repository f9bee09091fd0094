CREATE VIEW rates AS
SELECT currency, amount AS rate, event_time
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY currency ORDER BY event_time DESC) AS row_num FROM events WHERE kind = 'rate')
WHERE row_num = 1;

CREATE VIEW converted AS
SELECT p.merchant, CAST(p.amount * r.rate AS DECIMAL(18, 4)) AS dollars, p.event_time
FROM payments p JOIN rates FOR SYSTEM_TIME AS OF p.event_time AS r ON p.currency = r.currency;

CREATE TABLE revenue (window_end TIMESTAMP(3), merchant STRING, dollars DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/revenue', 'format' = 'json');

INSERT INTO revenue
SELECT window_end, merchant, SUM(dollars)
FROM TABLE(TUMBLE(TABLE converted, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, merchant;
