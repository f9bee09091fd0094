CREATE TABLE statements (window_end TIMESTAMP(3), merchant STRING, cards ARRAY<BIGINT>)
WITH ('connector' = 'filesystem', 'path' = 'output/statements', 'format' = 'json');

INSERT INTO statements
SELECT window_end, merchant, ARRAY_AGG(card_id)
FROM TABLE(TUMBLE(TABLE payments, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, merchant;
