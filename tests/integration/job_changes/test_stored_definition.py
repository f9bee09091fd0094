"""A job stores its plan once, and its tables keep their ids wherever they are declared."""

import pytest
from background_process import RunningJob
from event_jobs import verify_job
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("stored_definition")


def list_definitions(directory):
    return sorted(directory.glob(".lockstep/definitions/[!.]*"))


def test_all_checkpoints_of_an_admission_share_one_definition(kafka, driver, tmp_path):
    sql = EventTopic(kafka, driver).declare_table() + declare_sink("totals") + format_insert("totals")
    (tmp_path / "job.sql").write_text(sql)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        (definition_path,) = list_definitions(tmp_path)
        job.wait_for_checkpoints(5)
        assert list_definitions(tmp_path) == [definition_path]


def test_declarations_can_be_reordered_removed_and_hinted(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = [declare_sink("unused"), topic.declare_table(), declare_sink("removed"), declare_sink("totals")]
    queries = format_insert("removed") + format_insert("totals")
    hinted_query = format_insert("totals /*+ OPTIONS('sink.parallelism' = '1') */")
    versions = [
        ("".join(tables) + queries, []),
        ("".join(reversed(tables[1:])) + queries, []),
        (tables[3] + tables[1] + hinted_query, ["--allow-changes"]),
        (declare_sink("added") + tables[1] + tables[3] + hinted_query + format_insert("added"), ["--allow-changes"]),
    ]
    for index, (sql, flags) in enumerate(versions):
        topic.produce_seconds(range(max(20 * index - 5, 0), 20 * index + 15))
        run_until_window(tmp_path, sql, "totals", 20 * index, *flags)
    assert read_totals(tmp_path, "totals") == dict.fromkeys(range(0, 70, 10), 10)
    assert read_totals(tmp_path, "removed") == {0: 10, 10: 10, 20: 10}
    assert read_totals(tmp_path, "added") == {60: 10}
    assert len(list_definitions(tmp_path)) == 1
    verify_job(tmp_path)


def test_a_savepoint_needs_no_definition_of_its_store(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, topic.declare_table() + declare_sink("totals") + format_insert("totals"), "totals", 0)
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    (tmp_path / ".lockstep").rename(tmp_path / "lost-store")
    topic.produce_seconds(range(15, 25))
    sql = declare_sink("totals") + topic.declare_table() + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 10, "--from-savepoint", "saved")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10}
