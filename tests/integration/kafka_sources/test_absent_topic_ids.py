"""Brokers that assign no topic ids are refused before a job reads or writes a record."""

import pytest
from fault_proxies import FETCH, METADATA, limit_api_versions, run_kafka_proxy
from kafka_jobs import (
    BOUNDED,
    consume_ids,
    create_topic,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)
from lockstep_command import FAILED_STATUS

pytestmark = pytest.mark.xdist_group("absent_topic_ids")

TOPIC_ID_SIZE = 16


def run_proxy_without_ids(kafka, topics):
    """Answers as a broker does whose 'inter.broker.protocol.version' is 2.7."""

    def remove_ids(api_key, _frame, forward):
        response = bytearray(limit_api_versions(api_key, forward(), {FETCH: 12}))
        for topic in topics:
            if api_key == METADATA and (index := response.find(topic.encode())) >= 0:
                response[index + len(topic) : index + len(topic) + TOPIC_ID_SIZE] = bytes(TOPIC_ID_SIZE)
        return bytes(response)

    return run_kafka_proxy(kafka, remove_ids)


def test_a_source_needs_topic_ids(kafka, driver, tmp_path):
    topics = [create_topic(driver) for _ in range(2)]
    driver.produce(topics[0], make_messages(range(10)))
    driver.produce(topics[1], make_messages(range(10, 20)))
    write_job(tmp_path, get_table_options(kafka, ";".join(topics), "PROXY") | BOUNDED)
    with run_proxy_without_ids(kafka, topics):
        assert "'inter.broker.protocol.version' must be at least 2.8" in run_job(tmp_path, FAILED_STATUS).stderr
    assert read_file_ids(tmp_path) == []
    with run_proxy_without_ids(kafka, []):
        run_job(tmp_path)
    assert read_file_ids(tmp_path) == list(range(20))


def test_a_sink_needs_a_topic_id(kafka, driver, tmp_path):
    source, sink = create_topic(driver), create_topic(driver)
    driver.produce(source, make_messages(range(10)))
    write_job(tmp_path, get_table_options(kafka, source) | BOUNDED, get_table_options(kafka, sink, "PROXY"))
    with run_proxy_without_ids(kafka, [sink]):
        assert "'inter.broker.protocol.version' must be at least 2.8" in run_job(tmp_path, FAILED_STATUS).stderr
    assert consume_ids(driver, sink) == []
