CREATE TABLE messages (message STRING) WITH ('connector' = 'filesystem', 'path' = 'input/messages', 'format' = 'json');
CREATE TABLE rates (message STRING) WITH ('connector' = 'kafka', 'topic' = '${env:TOPIC_PREFIX}rates', 'properties.bootstrap.servers' = '${env:BROKERS}', 'format' = 'raw');
INSERT INTO rates SELECT * FROM messages;
