"""Edits that are reverted, or that change the hints of sinks, must keep the job's rows."""

import re
import subprocess

import pytest
from file_input_jobs import CSV_SOURCE, commit_file_prefix, write_two_column_job
from kafka_jobs import read_file_ids
from lockstep_command import BINARY
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("reverted_edits")


@pytest.mark.parametrize("last_column", ["a", "b"])
def test_a_suggested_skip_hides_no_valid_record_after_a_reverted_edit(last_column, tmp_path):
    """The only blank line has an offset while the job reads one column. With "b", the edit is not reverted."""
    ids = range(1, 300_001)
    malformed_id = 150_000
    text = "".join(f"\n1,{id_}\n" if id_ == malformed_id - 1 else f"1,{id_}\n" for id_ in ids)
    (tmp_path / "input.csv").write_text(text)
    skip_entries = []

    def write_version(column):
        source = CSV_SOURCE | ({"scan.skip.records": ";".join(skip_entries)} if skip_entries else {})
        write_two_column_job(tmp_path, source, column)

    def run_version(column):
        """Returns the suggested entries of 'scan.skip.records'."""
        write_version(column)
        command = [BINARY, "run", "job.sql", "--allow-changes", "--parallelism", "1", "--checkpoint-interval", "1h"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
        return re.findall(r"add '(input\.csv\S*:\d+@\w+)'", result.stderr)

    write_version("a")
    commit_file_prefix(tmp_path, malformed_id - 1)
    (tmp_path / "input.csv").write_text(text.replace(f",{malformed_id}\n", ",x\n"))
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
