"""`verify` assigns each file of nested sinks to the sink that wrote it."""

import re

import pytest
from kafka_jobs import run_job
from lockstep_command import run_lockstep
from unusual_file_jobs import write_two_sink_job

DIFFERENT_STATUS = 1


def run_untagged_job(tmp_path, day, inner_format):
    """Release 0.2.0 wrote no tag in file names or after the directory's id. Both sinks write the id 2.

    Returns the path of the inner sink's file.
    """
    inner_path = "output/results/dt=monday"
    write_two_sink_job(tmp_path, "(id INT, dt STRING) PARTITIONED BY (dt)", f"id + 1, '{day}'", inner_path)
    sql_path = tmp_path / "job.sql"
    sql_path.write_text(inner_format.join(sql_path.read_text().rsplit("json", 1)))
    run_job(tmp_path)
    (part_path,) = (tmp_path / inner_path).glob("part-*_d*")
    part_path = part_path.rename(part_path.with_name(re.sub(r"\d+_d[0-9a-f]{8}\.", "9.", part_path.name)))
    id_path = tmp_path / inner_path / "_lockstep/id"
    id_path.write_text(id_path.read_text().replace(" tagged", ""))
    return part_path


@pytest.mark.parametrize(("day", "inner_format"), [("tuesday", "json"), ("monday", "json"), ("monday", "csv")])
def test_verify_accepts_the_untagged_files_of_a_nested_sink(tmp_path, day, inner_format):
    part_path = run_untagged_job(tmp_path, day, inner_format)
    assert "verified: 2 committed rows" in run_lockstep(tmp_path, "verify", "job.sql").stdout
    inner_command = ["verify", "job.sql", "--sink", "second_sink"]
    run_lockstep(tmp_path, *inner_command)
    part_path.unlink()
    run_lockstep(tmp_path, *inner_command, expected_status=DIFFERENT_STATUS)
    run_lockstep(tmp_path, "verify", "job.sql", expected_status=DIFFERENT_STATUS)


@pytest.mark.parametrize(("day", "verdict"), [("tuesday", "verified"), ("monday", "incomplete")])
def test_verify_does_not_reject_a_sample_of_a_nested_sink_with_untagged_files(tmp_path, day, verdict):
    part_path = run_untagged_job(tmp_path, day, "json")
    command = ["verify", "job.sql", "--sink", "second_sink", "--sample", 2]
    output = run_lockstep(tmp_path, *command, expected_status=int(verdict != "verified")).stdout
    assert output.splitlines()[-1].startswith(verdict)
    assert ("second_sink: cannot decide: release 0.2.0" in output) == (verdict == "incomplete")
    for path in part_path.parent.glob("part-*"):
        path.unlink()
    assert "DIFFERENT" in run_lockstep(tmp_path, *command, expected_status=DIFFERENT_STATUS).stdout
