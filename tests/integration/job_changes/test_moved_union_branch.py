"""A branch of a stateless query that moves to another table of its topic counts each record once, or is refused."""

import json
import subprocess

import pytest
from background_process import RunningJob
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, make_messages
from known_bugs import mark_known_bug
from lockstep_command import BINARY, REFUSED_STATUS, read_committed_rows

END_OPTIONS = {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": "partition:0,offset:6"}


def declare_table(name, options):
    return f"CREATE TABLE {name} (id INT) WITH ({format_options(options)});\n"


def read_ids(directory, sink):
    return sorted(json.loads(row)["id"] for row in read_committed_rows(directory / "output").get(sink, []))


def run_until_row_count(directory, row_count, *arguments):
    with RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: len(read_ids(directory, "all_ids")) == row_count, f"{row_count} rows")
        job.wait_for_checkpoints(2)
        job.stop()


@pytest.mark.parametrize(
    ("separator", "even_table"),
    [
        pytest.param(" UNION ALL ", "events", id="union"),
        pytest.param("; INSERT INTO results ", "events", id="control_two_statements"),
        pytest.param("; INSERT INTO results ", "copied", id="exchanged_tables", marks=mark_known_bug(660)),
    ],
)
def test_a_moved_branch_omits_no_record(separator, even_table, kafka, driver, tmp_path):
    """The table `copied` lags because it has ended."""
    topic = create_topic(driver)
    source = get_table_options(kafka, topic)

    def write_job(even_table, odd_table):
        (tmp_path / "job.sql").write_text(
            declare_table("events", source)
            + declare_table("copied", source | END_OPTIONS)
            + declare_table("results", FILE_SINK)
            + declare_table("all_ids", FILE_SINK | {"path": "output/all_ids"})
            + "INSERT INTO all_ids SELECT id FROM events UNION ALL SELECT id FROM copied;\n"
            + f"INSERT INTO results SELECT id FROM {even_table} WHERE MOD(id, 2) = 0{separator}"
            + f"SELECT id FROM {odd_table} WHERE MOD(id, 2) = 1;\n"
        )

    driver.produce(topic, make_messages(range(10)))
    write_job("events", "copied")
    run_until_row_count(tmp_path, 16)
    write_job(even_table, "events")
    preview = subprocess.run([BINARY, "run", "job.sql", "--dry-run"], cwd=tmp_path, capture_output=True, text=True)
    if preview.returncode == REFUSED_STATUS:
        assert "records in 'results'" in preview.stderr
        return
    driver.produce(topic, make_messages(range(10, 14)))
    run_until_row_count(tmp_path, 20, "--allow-changes")
    assert read_ids(tmp_path, "results") == list(range(14))
