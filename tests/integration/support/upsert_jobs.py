"""Jobs with an 'upsert-kafka' sink."""

import json
from collections import defaultdict

from event_jobs import EVENT_COLUMNS, format_event
from kafka_driver import Message
from kafka_jobs import get_table_options, write_job

COLUMNS = "window_start TIMESTAMP(3), window_end TIMESTAMP(3), k BIGINT, n BIGINT, PRIMARY KEY ({}) NOT ENFORCED"
TOTALS = """SELECT window_start, window_end, k, COUNT(*) AS n
    FROM CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '{}' SECOND, INTERVAL '10' SECOND)
    GROUP BY window_start, window_end, k"""


def get_upsert_options(kafka, topic, listener="PLAINTEXT"):
    formats = {"format": None, "key.format": "json", "value.format": "json"}
    return get_table_options(kafka, topic, listener) | {"connector": "upsert-kafka"} | formats


def write_upsert_job(
    directory, kafka, topics, key_columns, query, scan_options=None, sink_listener="PLAINTEXT", sink_options=None
):
    sink = get_upsert_options(kafka, topics[1], sink_listener) | (sink_options or {})
    source = get_table_options(kafka, topics[0]) | (scan_options or {})
    write_job(directory, source, sink, EVENT_COLUMNS, COLUMNS.format(key_columns), query)


def produce_seconds(driver, topic, seconds, key_count):
    driver.produce(topic, [Message(format_event(second, key)) for second in seconds for key in range(key_count)])


def consume_totals(driver, topic):
    """Returns the totals of each message key, in their order."""
    totals = defaultdict(list)
    for message in driver.consume(topic):
        totals[message.key].append(json.loads(message.value)["n"])
    return list(totals.values())
