"""How many connections a job keeps with a broker."""

import threading

import pytest
from background_process import RunningJob
from fault_proxies import run_kafka_proxy
from kafka_jobs import consume_ids, create_topic, format_options, get_table_options, make_messages

NODE_COUNT = 8
SINK_COUNT = 16


@pytest.mark.xdist_group("output_order")
def test_a_node_keeps_no_connection_for_a_sink_that_it_does_not_write(kafka, driver, tmp_path):
    topic, *output_topics = (create_topic(driver) for _ in range(1 + SINK_COUNT))
    driver.produce(topic, make_messages(range(3)))
    sql = f"CREATE TABLE events (id INT) WITH ({format_options(get_table_options(kafka, topic))});\n"
    for index, output_topic in enumerate(output_topics):
        options = format_options(get_table_options(kafka, output_topic, "PROXIED"))
        sql += f"CREATE TABLE sink_{index} (id INT) WITH ({options});\nINSERT INTO sink_{index} SELECT * FROM events;\n"
    (tmp_path / "job.sql").write_text(sql)
    connection_threads = set()

    def record_connection(_api_key, _frame, forward):
        connection_threads.add(threading.current_thread())
        return forward()

    with (
        run_kafka_proxy(kafka, record_connection),
        RunningJob(tmp_path, "--nodes", NODE_COUNT, "--parallelism", 1) as job,
    ):
        for output_topic in output_topics:
            job.wait_until(lambda name=output_topic: consume_ids(driver, name) == [0, 1, 2], "the output")
        assert sum(thread.is_alive() for thread in connection_threads.copy()) < NODE_COUNT * SINK_COUNT
