"""Checkpointed offsets in the table's consumer group, as Kafka's own tool shows them."""

import pytest
from background_process import RunningJob
from kafka_jobs import (
    BOUNDED,
    create_topic,
    describe_group,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)

pytestmark = pytest.mark.xdist_group("kafka_consumer_groups")


def test_group_shows_the_lag_of_the_last_checkpoint(kafka, driver, tmp_path):
    group = topic = create_topic(driver, 3)
    options = {"properties.group.id": group, "scan.group-offsets.create": "true"}
    write_job(tmp_path, get_table_options(kafka, topic) | options)
    driver.produce(topic, make_messages(range(10), 2))
    for row_count in (10, 20):
        with RunningJob(tmp_path, "--nodes", 2) as job:
            job.wait_until(lambda row_count=row_count: len(read_file_ids(tmp_path)) == row_count, "the output")
            job.stop()
        driver.produce(topic, make_messages(range(row_count, row_count + 10), 2))
    assert describe_group(kafka, group) == {0: (10, 5), 1: (10, 5), 2: (0, 0)}


def test_offsets_of_another_consumer_are_overwritten_only_on_request(kafka, driver, tmp_path):
    group = topic = create_topic(driver, 2)
    driver.produce(topic, make_messages(range(10), 2))
    driver.commit_offset(group, topic, 1, 2)  # Without joining the group, as Flink does.
    source = get_table_options(kafka, topic) | BOUNDED | {"properties.group.id": group}
    assert "has offsets of another consumer" in run_job(write_job(tmp_path / "shadow", source)).stderr
    source |= {"scan.group-offsets.overwrite": "true"}
    run_job(write_job(tmp_path / "disabled", source | {"properties.commit.offsets.on.checkpoint": "false"}))
    assert describe_group(kafka, group) == {1: (2, 3)}
    run_job(write_job(tmp_path / "cutover", source))
    assert describe_group(kafka, group) == {0: (5, 0), 1: (5, 0)}
