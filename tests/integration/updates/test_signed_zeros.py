"""A GROUP BY omits a change between 0.0 and -0.0, as Flink does, also after a restore."""

import json

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, write_job
from lockstep_command import run_lockstep
from recorded_negative_zero import JOB_NAME, JOB_TEMPLATE
from recorded_upgrades import extract_archive
from upsert_jobs import get_upsert_options

KEY_COUNT = 20


@pytest.mark.xdist_group("signed_zeros")
def test_the_earlier_zero_stays_through_rescaling(kafka, driver, tmp_path):
    topics = (create_topic(driver), create_topic(driver))
    write_job(
        tmp_path,
        get_table_options(kafka, topics[0]),
        get_upsert_options(kafka, topics[1]),
        "k INT, x DOUBLE",
        "k INT, total DOUBLE, PRIMARY KEY (k) NOT ENFORCED",
        "SELECT k, SUM(x) FROM events GROUP BY k",
    )

    def read_totals():
        rows = (json.loads(message.value) for message in driver.consume(topics[1]))
        return {row["k"]: str(row["total"]) for row in rows}

    def add_to_each_key(value, last_key, parallelism):
        """A checkpoint that publishes `last_key` includes the records before it."""
        records = [*({"k": key, "x": value} for key in range(KEY_COUNT)), {"k": last_key, "x": 1}]
        driver.produce(topics[0], [Message(json.dumps(record), 0) for record in records])
        with RunningJob(tmp_path, "--parallelism", parallelism) as job:
            job.wait_until(lambda: last_key in read_totals(), f"the row of key {last_key}")
            job.stop()

    add_to_each_key(-0.0, last_key=-1, parallelism=1)
    add_to_each_key(0.0, last_key=-2, parallelism=3)
    add_to_each_key(0.0, last_key=-3, parallelism=2)
    assert [read_totals()[key] for key in range(KEY_COUNT)] == ["-0.0"] * KEY_COUNT


def test_a_negative_zero_of_an_earlier_release_stays(tmp_path):
    """The resumed job reads only terms of 0.0, so it prints no change."""
    extract_archive(tmp_path, "0.4.0", JOB_NAME)
    (tmp_path / "job.sql").write_text(JOB_TEMPLATE.format(is_real_time="false"))
    assert '"total":0.0' not in run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2).stdout
