"""Input for tests of idle Kafka partitions."""

from event_jobs import format_event
from kafka_driver import Message

ORDERS = ["append", "watermark"]


def produce_events(driver, topic, partitions, times, settings=None):
    messages = [Message(format_event(seconds), partition) for seconds in times for partition in partitions]
    driver.produce(topic, messages, settings)
