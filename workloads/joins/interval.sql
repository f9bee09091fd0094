INSERT INTO scanned_items
SELECT i.order_id, i.amount, s.site, CAST(s.event_time AS TIMESTAMP(3))
FROM items i
JOIN scans s
ON i.order_id = s.order_id AND s.event_time BETWEEN i.event_time - INTERVAL '2' SECOND AND i.event_time + INTERVAL '5' SECOND;
