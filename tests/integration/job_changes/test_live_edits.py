"""`submit --allow-changes` edits a running job. The simulator and the life-cycle fuzzer add faults."""

import pytest
from event_jobs import wait_until_verified
from live_edit_jobs import start_job, submit_edit, submit_sql, wait_for_window
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals

pytestmark = pytest.mark.xdist_group("live_edits")


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


def test_queries_are_added_and_removed_while_the_others_keep_their_rows(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("kept") + format_insert("kept")
    edited_sql = sql + declare_sink("added") + format_insert("added", total="SUM(2 * price)")
    topic.produce_seconds(range(15))
    with start_job(tmp_path, sql):
        wait_for_window(tmp_path, "kept", 0)
        assert "edit it with --allow-changes" in submit_sql(tmp_path, edited_sql, expected_status=2)
        assert "'added' is added" in submit_sql(tmp_path, edited_sql, "--dry-run")
        assert not (tmp_path / "output/added").exists()
        report = submit_edit(tmp_path, edited_sql)
        assert "'kept' is unchanged" in report and "'added' is added" in report
        topic.produce_seconds(range(15, 35))
        wait_for_window(tmp_path, "added", 20)
        wait_until_verified(tmp_path)
        assert "'added' is removed" in submit_edit(tmp_path, sql)
        assert "would repeat rows" in submit_edit(tmp_path, edited_sql, expected_status=2)
        topic.produce_seconds(range(35, 55))
        wait_for_window(tmp_path, "kept", 40)
    assert read_totals(tmp_path, "kept") == dict.fromkeys(range(0, 50, 10), 10)
    assert read_totals(tmp_path, "added") == {20: 20}


def test_an_edit_that_could_not_run_is_refused_without_a_restart(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("kept") + format_insert("kept")
    missing_source = topic.declare_table("others", {"topic": f"missing-{topic.name}"})
    (tmp_path / "file").write_text("")
    unusable_sink = declare_sink("added", options={"connector": "filesystem", "path": "file/added", "format": "json"})
    topic.produce_seconds(range(15))
    with start_job(tmp_path, sql, node_count=1) as cluster:
        wait_for_window(tmp_path, "kept", 0)
        for edited_sql, options, cause in [
            (sql + missing_source + declare_sink("added") + format_insert("added", "others"), [], "missing-"),
            (sql + unusable_sink + format_insert("added"), [], "file/added"),
            (sql + format_insert("undeclared"), [], "undeclared"),
            (sql.replace(topic.name, "other"), [], "give it a new name"),
            (sql, ["--trial"], "stop it first"),
        ]:
            refusal = submit_edit(tmp_path, edited_sql, *options, expected_status=2)
            assert cause in refusal
        topic.produce_seconds(range(15, 25))
        wait_for_window(tmp_path, "kept", 10)
        assert cluster.read_log().count("starting attempt") == 1
    assert read_totals(tmp_path, "kept") == {0: 10, 10: 10}
