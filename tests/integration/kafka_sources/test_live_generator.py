"""`generate --live` against a broker that responds late."""

import time

import pytest
from fault_proxies import PRODUCE, run_kafka_proxy
from kafka_jobs import create_topic
from lockstep_command import run_lockstep

STREAM_SECONDS = 4


@pytest.mark.xdist_group("kafka_progress")
def test_live_generator_catches_up_in_one_request(kafka, driver, tmp_path):
    topic = create_topic(driver, 4)
    requests = []

    def delay_first_batch(api_key, frame, forward):
        if api_key == PRODUCE:
            time.sleep(0 if requests else STREAM_SECONDS)
            requests.append(frame)
        return forward()

    options = ["--kafka", kafka.get_bootstrap_servers("PROXIED"), "--topic", topic, "--partitions", 4, "--rate", 1000]
    with run_kafka_proxy(kafka, delay_first_batch):
        result = run_lockstep(tmp_path, "generate", "--live", "--threads=1", *options, "--seconds", STREAM_SECONDS)
    assert len(requests) <= 3  # The second is built while the first is in flight.
    assert f"generated {len(driver.consume(topic))} bids" in result.stdout
