"""'sink.skip.unpublished-output' also covers the parts that the publisher of an ordered sink reads from other nodes."""

import json
import threading

import pytest
from background_process import RunningJob
from fault_proxies import PRODUCE, run_kafka_proxy
from kafka_jobs import create_topic, format_options, get_table_options
from lost_sink_jobs import read_skip_option
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("discarded_ordered_output")

KEYS = [f"key-{index}" for index in range(16)]
CLOCK_QUERY = declare_sink("clock") + format_insert("clock")


def format_ordered_query(kafka, topic, listener="PLAINTEXT", options=None):
    sink = get_table_options(kafka, topic, listener) | {"connector": "upsert-kafka", "format": None}
    sink |= {"key.format": "json", "value.format": "json"} | (options or {})
    return f"""
        CREATE TABLE running_totals (window_start TIMESTAMP(3), k STRING, n BIGINT,
          PRIMARY KEY (window_start, k) NOT ENFORCED) WITH ({format_options(sink)});
        INSERT INTO running_totals SELECT window_start, k, COUNT(*)
        FROM CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' HOUR)
        GROUP BY window_start, window_end, k;
    """


def produce_keys(topic, seconds):
    """Each window has one record of each key."""
    for second in seconds:
        for key in KEYS:
            topic.produce_seconds([second], k=key)


def kill_with_unpublished_output(kafka, topic, directory, sql):
    """The windows that end at 20 s and 30 s are checkpointed, and unpublished in the sink behind the proxy."""
    is_down = threading.Event()

    def drop_writes(api_key, _frame, forward):
        return None if api_key == PRODUCE and is_down.is_set() else forward()

    produce_keys(topic, [5, 15])
    with run_kafka_proxy(kafka, drop_writes):
        run_until_window(directory, sql, "clock", 0)
        with RunningJob(directory, "--nodes", 2) as job:
            job.wait_until(lambda: "on 2 node(s)" in job.read_log(), "an attempt on both nodes")
            job.wait_for_checkpoints(1)
            is_down.set()
            produce_keys(topic, [25, 35])
            job.wait_until(lambda: 20 in read_totals(directory, "clock"), "window 20")
            job.wait_for_checkpoints(3)
    produce_keys(topic, [45])


@pytest.mark.parametrize("node_count", [1, 2])
def test_moved_ordered_sink_has_no_discarded_row(kafka, driver, tmp_path, node_count):
    topic, lost_topic, new_topic = EventTopic(kafka, driver), create_topic(driver), create_topic(driver)
    common_sql = topic.declare_table() + CLOCK_QUERY
    kill_with_unpublished_output(
        kafka, topic, tmp_path, common_sql + format_ordered_query(kafka, lost_topic, "PROXIED")
    )
    skip_option = read_skip_option(tmp_path, common_sql + format_ordered_query(kafka, new_topic))
    sql = common_sql + format_ordered_query(kafka, new_topic, options=skip_option)
    run_until_window(tmp_path, sql, "clock", 30, "--allow-changes", "--nodes", node_count)
    assert [json.loads(message.value)["n"] for message in driver.consume(new_topic)] == [4] * len(KEYS)


@pytest.mark.parametrize("node_count", [1, 2])
def test_lost_sink_is_removed_beside_an_ordered_sink(kafka, driver, tmp_path, node_count):
    topic, ordered_topic = EventTopic(kafka, driver), create_topic(driver)
    common_sql = topic.declare_table() + CLOCK_QUERY + format_ordered_query(kafka, ordered_topic)
    options = get_table_options(kafka, create_topic(driver), "PROXIED")
    sql = common_sql + declare_sink("totals", options=options)
    kill_with_unpublished_output(kafka, topic, tmp_path, sql + format_insert("totals"))
    sql = common_sql + declare_sink("totals", options=options | read_skip_option(tmp_path, sql))
    log = run_until_window(tmp_path, sql, "clock", 30, "--allow-changes", "--nodes", node_count)
    assert "map::at" not in log
    assert len(driver.consume(ordered_topic)) == 4 * len(KEYS)
