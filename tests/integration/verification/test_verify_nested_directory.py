"""`verify` accepts the right output of a sink that has another sink of the job below its path."""

import shutil

import pytest
from kafka_jobs import FILE_SINK, format_options
from lockstep_command import run_lockstep
from planted_errors import DIFFERENT_STATUS, assert_planted_errors_are_found


def declare_table(name, path):
    return f"CREATE TABLE {name} (id INT) WITH ({format_options(FILE_SINK | {'path': path})});\n"


@pytest.mark.parametrize(
    "inner_path",
    ["output/totals/eu", "output/totals/region=eu", "output/eu"],
    ids=["nested_path", "control_partition_path", "control_separate_path"],
)
def test_verify_attributes_the_files_of_a_nested_sink(inner_path, tmp_path):
    (tmp_path / "events.json").write_text('{"id": 1}\n{"id": 2}\n')
    (tmp_path / "job.sql").write_text(
        declare_table("events", "events.json")
        + declare_table("totals", "output/totals")
        + declare_table("eu_totals", inner_path)
        + "INSERT INTO totals SELECT id FROM events WHERE id = 1;\n"
        + "INSERT INTO eu_totals SELECT id FROM events WHERE id = 2;\n"
    )
    run_lockstep(tmp_path, "run", "job.sql", timeout=60)
    run_lockstep(tmp_path, "verify", "job.sql", timeout=60)
    for path in ("output/totals", inner_path):
        assert_planted_errors_are_found(tmp_path, sink_path=path)
    shutil.copytree(tmp_path / "output/totals", tmp_path / "backup")
    (tmp_path / "backup").rename(tmp_path / "output/totals/backup")
    run_lockstep(tmp_path, "verify", "job.sql", "--sink", "totals", expected_status=DIFFERENT_STATUS)
