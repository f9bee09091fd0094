"""The scenarios: seeded schedules of records, and a producer that sends them in real time."""

import json
import time
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from confluent_kafka import KafkaError, KafkaException, Message, Producer

SCENARIOS = ("stragglers", "sparse_partitions", "device_clocks", "producer_clocks")
WARM_UP_TOPIC = "warm-up"
PARTITION_COUNT = 16
# By partition index.
DEVICE_CLOCK_ERRORS_MS = (4_500, 12_000, 45_000, 600_000)
PRODUCER_CLOCK_ERRORS_MS = (-8_000, -2_000, 2_000, 8_000)


class ScheduledRecord(NamedTuple):
    """Times are milliseconds from the start of the run. The record's id is its index in the schedule."""

    send_time: int
    scenario: str
    partition: int
    event_time: int
    timestamp_error: int = 0


def generate_records(scenario: str, random: Random, duration_ms: int) -> Iterator[ScheduledRecord]:
    """Yields one record per millisecond, of which 2% are stragglers."""
    sparse_count = 2 if scenario == "sparse_partitions" else 0
    for partition in range(sparse_count):
        send_time = 0
        while send_time < duration_ms:
            yield ScheduledRecord(send_time, scenario, partition, send_time)
            send_time += random.randint(3_000, 15_000)
    for send_time in range(duration_ms):
        partition = random.randrange(sparse_count, PARTITION_COUNT)
        mean_latency_ms = 8_000 if random.random() < 0.02 else 300
        event_time = send_time - int(random.expovariate(1 / mean_latency_ms))
        timestamp_error = 0
        if scenario == "device_clocks" and partition < len(DEVICE_CLOCK_ERRORS_MS) and random.random() < 0.2:
            event_time += DEVICE_CLOCK_ERRORS_MS[partition]
        if scenario == "producer_clocks" and partition < len(PRODUCER_CLOCK_ERRORS_MS) and random.random() < 0.5:
            timestamp_error = PRODUCER_CLOCK_ERRORS_MS[partition]
        yield ScheduledRecord(send_time, scenario, partition, event_time + timestamp_error, timestamp_error)


def generate_schedule(seed: int, duration_ms: int) -> list[ScheduledRecord]:
    random = Random(seed)
    return sorted(record for scenario in SCENARIOS for record in generate_records(scenario, random, duration_ms))


def get_wall_time_ms() -> int:
    return time.time_ns() // 1_000_000


def produce_schedule(servers: str, schedule: list[ScheduledRecord], transaction_ms: int) -> tuple[int, float]:
    """Sends each record to its scenario's topic, in transactions unless `transaction_ms` is 0.

    Returns the start time, and the greatest delivery latency in seconds.
    """
    options = {"bootstrap.servers": servers, "linger.ms": "20", "enable.idempotence": "true", "log_level": "0"}
    options["queue.buffering.max.messages"] = str(len(schedule))
    if transaction_ms:
        producers = [Producer({**options, "transactional.id": "traffic"})]
        producers[0].init_transactions()
        producers[0].begin_transaction()
    else:
        # A request holds one partition, and a broker serves a connection's requests in turn.
        producers = [Producer({**options, "max.in.flight": "1"}) for _ in range(PARTITION_COUNT)]
    for producer in producers:
        producer.produce(WARM_UP_TOPIC, b"")
    for producer in producers:
        producer.flush()
    latencies: list[float] = []

    def record_delivery(error: KafkaError | None, message: Message) -> None:
        if error:
            raise KafkaException(error)
        latencies.append(message.latency() or 0)

    start_time = get_wall_time_ms()
    commit_time = transaction_ms
    for record_id, record in enumerate(schedule):
        producer = producers[record.partition % len(producers)]
        if transaction_ms and record.send_time >= commit_time:
            producer.commit_transaction()
            producer.begin_transaction()
            commit_time += transaction_ms
        if (wait_ms := start_time + record.send_time - get_wall_time_ms()) > 0:
            time.sleep(wait_ms / 1000)
        value = json.dumps({"id": record_id, "ts": start_time + record.event_time})
        timestamp = get_wall_time_ms() + record.timestamp_error
        producer.produce(
            record.scenario, value, partition=record.partition, timestamp=timestamp, on_delivery=record_delivery
        )
        producer.poll(0)
    if transaction_ms:
        producer.commit_transaction()
    for producer in producers:
        producer.flush()
    return start_time, max(latencies)
