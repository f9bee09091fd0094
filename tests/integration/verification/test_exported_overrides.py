"""A bounded backfill with the exported overrides gives the live job's rows."""

import pytest
from backfill_jobs import OVERRIDES, SETTINGS, check_backfills, produce_seconds
from event_jobs import write_event_job
from kafka_jobs import BOUNDED, create_topic, get_table_options
from lockstep_command import FAILED_STATUS, run_lockstep
from replay_jobs import get_group_options, run_until_watermark

pytestmark = pytest.mark.xdist_group("exported_overrides")


def test_an_empty_partition_holds_the_watermark_until_it_is_idle(kafka, driver, tmp_path):
    topic = create_topic(driver, 2, settings=SETTINGS)
    produce_seconds(driver, topic, [1, 15, 2, 25])
    source = get_table_options(kafka, topic) | {"scan.watermark.idle-timeout": "2 s"}
    run_until_watermark(write_event_job(tmp_path, source), 25)
    check_backfills(tmp_path, source)


def test_a_discovered_topic_keeps_its_index(kafka, driver, tmp_path):
    """The first topic's idleness makes its later record of second 3 late. The new topic's name sorts before it."""
    first_topic = create_topic(driver, 2, settings=SETTINGS)
    new_topic = f"a-{first_topic}"
    produce_seconds(driver, first_topic, [1, 2, 15])
    produce_seconds(driver, first_topic, [1], partition=1)
    options = {"topic": None, "topic-pattern": f"(a-)?{first_topic}", "scan.watermark.idle-timeout": "1 s"}
    source = get_table_options(kafka, first_topic) | options
    run_until_watermark(write_event_job(tmp_path, source), 15)
    driver.create_topic(new_topic, 1, settings=SETTINGS)
    produce_seconds(driver, first_topic, [3, 16], first_tick=3, partition=1)
    produce_seconds(driver, new_topic, [17, 25], first_tick=5)
    run_until_watermark(tmp_path, 25)
    check_backfills(tmp_path, source)
    backfill = write_event_job(tmp_path / "partial", get_table_options(kafka, first_topic) | BOUNDED)
    result = run_lockstep(backfill, "run", "job.sql", *OVERRIDES, expected_status=FAILED_STATUS)
    assert f"lacks partition {new_topic}-0" in result.stderr


def test_a_backfill_starts_where_the_job_found_the_offsets_of_its_group(kafka, driver, tmp_path):
    topic = create_topic(driver, settings=SETTINGS)
    produce_seconds(driver, topic, [1, 2, 3, 15, 25])
    driver.commit_offset(topic, topic, 0, 1)
    source = get_table_options(kafka, topic) | get_group_options(topic)
    run_until_watermark(write_event_job(tmp_path, source), 25, "--trial")
    driver.commit_offset(topic, topic, 0, 5)
    check_backfills(tmp_path, source)
