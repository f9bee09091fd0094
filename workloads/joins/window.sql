INSERT INTO scanned_items
SELECT i.order_id, i.amount, s.site, CAST(s.event_time AS TIMESTAMP(3))
FROM (SELECT * FROM TABLE(TUMBLE(TABLE items, DESCRIPTOR(event_time), INTERVAL '10' SECOND))) i
JOIN (SELECT * FROM TABLE(TUMBLE(TABLE scans, DESCRIPTOR(event_time), INTERVAL '10' SECOND))) s
ON i.order_id = s.order_id AND i.window_start = s.window_start AND i.window_end = s.window_end;
