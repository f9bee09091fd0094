"""Jobs share the nodes' memory without interrupting each other."""

import pytest
from cluster_client import get_status, start_cluster, submit_job, wait_for_nodes
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, write_job
from live_job import write_live_job
from lockstep_command import run_lockstep
from server_process import wait_until

KEY_COUNT = 100_000
OTHER_JOB_NAMES = [f"other{index}" for index in range(7)]


@pytest.mark.xdist_group("job_isolation")
def test_job_gives_up_memory_without_a_new_attempt(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(KEY_COUNT)))
    write_job(
        tmp_path,
        get_table_options(kafka, topic),
        source_columns="id INT, event_time AS TO_TIMESTAMP_LTZ(id, 3), WATERMARK FOR event_time AS event_time",
        query="SELECT id FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' MINUTE)) "
        "GROUP BY window_start, window_end, id HAVING COUNT(*) = 1",
    )
    with start_cluster(tmp_path, 1, "--memory-limit", "64MiB"):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: get_status(tmp_path, "job").get("input_events") == KEY_COUNT, "the input")
        initial_status = get_status(tmp_path, "job")
        assert initial_status["spilled_bytes"] == 0

        for name in OTHER_JOB_NAMES:
            write_live_job(tmp_path / f"{name}.sql", output=name)
            submit_job(tmp_path, f"{name}.sql")
        driver.produce(topic, make_messages([KEY_COUNT]))
        wait_until(lambda: get_status(tmp_path, "job")["spilled_bytes"] > 0, "a spill")
        for name in OTHER_JOB_NAMES:
            run_lockstep(tmp_path, "stop", name)

        driver.produce(topic, make_messages(range(KEY_COUNT + 1, 121_000)))
        wait_until(lambda: read_file_ids(tmp_path) == list(range(120_000)), "the first window")
        assert get_status(tmp_path, "job")["attempt"]["id"] == initial_status["attempt"]["id"]
