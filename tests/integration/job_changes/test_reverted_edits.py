"""Edits that are reverted, or that change the hints of sinks, must keep the job's rows."""

import re
import subprocess

import pytest
from file_input_jobs import CSV_SOURCE
from kafka_jobs import read_file_ids, write_job
from lockstep_command import BINARY
from refusable_jobs import run_for_status
from server_process import wait_until
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("reverted_edits")


@pytest.mark.parametrize("last_column", ["a", "b"])
def test_a_suggested_skip_hides_no_valid_record_after_a_reverted_edit(last_column, tmp_path):
    """The only blank line has an offset while the job reads one column. With "b", the edit is not reverted."""
    ids = range(1, 300_001)
    malformed_id = 150_000
    special_lines = {malformed_id: "1,x\n", malformed_id - 1: f"\n1,{malformed_id - 1}\n"}
    (tmp_path / "input.csv").write_text("".join(special_lines.get(id_, f"1,{id_}\n") for id_ in ids))
    skip_entries = []

    def write_version(column):
        source = CSV_SOURCE | ({"scan.skip.records": ";".join(skip_entries)} if skip_entries else {})
        write_job(tmp_path, source, source_columns="a INT, b INT", query="SELECT COALESCE(b, 0) FROM events")
        sql = (tmp_path / "job.sql").read_text() + "CREATE TABLE others (a INT) WITH ('connector' = 'blackhole');"
        (tmp_path / "job.sql").write_text(sql + f"INSERT INTO others SELECT {column} FROM events")

    def run_version(column):
        """Returns the suggested entries of 'scan.skip.records'."""
        write_version(column)
        command = [BINARY, "run", "job.sql", "--allow-changes", "--parallelism", "1", "--checkpoint-interval", "1h"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
        return re.findall(r"add '(input\.csv\S*:\d+@\w+)'", result.stderr)

    write_version("a")
    options = ["--parallelism", 1, "--batch-size", 2, "--checkpoint-interval", "10ms"]
    wait_until(lambda: run_for_status(tmp_path, "run", "job.sql", *options) and read_file_ids(tmp_path), "a checkpoint")
    original_entries = run_version("a")
    run_version("b")
    skip_entries += original_entries
    skip_entries += run_version(last_column)
    run_version(last_column)
    assert set(ids) - set(read_file_ids(tmp_path)) == {malformed_id}, skip_entries


@pytest.mark.parametrize("other_name", ["other", "sink"])
def test_a_sink_whose_name_ends_with_its_table_index_can_gain_a_hint(other_name, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = topic.declare_table() + declare_sink("sink_1") + declare_sink(other_name)
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, tables + format_insert("sink_1"), "sink_1", 0)
    topic.produce_seconds(range(15, 25))
    query = format_insert("sink_1 /*+ OPTIONS('sink.parallelism' = '1') */")
    run_until_window(tmp_path, tables + query, "sink_1", 10, "--allow-changes")
    assert read_totals(tmp_path, "sink_1") == {0: 10, 10: 10}


@pytest.mark.parametrize("names", [("first", "second"), ("second", "first")])
def test_a_hint_can_move_to_another_sink_and_back(names, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = topic.declare_table() + declare_sink("first_totals") + declare_sink("second_totals")
    for version_index, hinted_name in enumerate([*names, names[0], names[0]]):
        hints = {hinted_name: " /*+ OPTIONS('sink.parallelism' = '1') */"}
        sql = tables + "".join(format_insert(f"{name}_totals{hints.get(name, '')}") for name in names)
        start_second = version_index * 10
        topic.produce_seconds(range(start_second + 5 if version_index else 0, start_second + 15))
        flags = ["--allow-changes"] if version_index in (1, 2) else []
        run_until_window(tmp_path, sql, "first_totals", start_second, *flags)
    for name in names:
        assert read_totals(tmp_path, f"{name}_totals") == {0: 10, 10: 10, 20: 10, 30: 10}
