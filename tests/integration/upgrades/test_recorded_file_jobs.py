"""Jobs that release 0.4.0 has stopped within a file read the rest of it."""

import json

import pytest
from lockstep_command import read_committed_rows, run_lockstep
from minio_server import BUCKET
from recorded_file_jobs import OBJECT_KEY, ROW_COUNT, upload_events, write_job
from recorded_upgrades import extract_archive

pytestmark = pytest.mark.xdist_group("recorded_file_jobs")


def resume_job(directory, job_name):
    """Returns the number of the file's rows by label."""
    extract_archive(directory, "0.4.0", job_name)
    write_job(directory, job_name)
    run_lockstep(directory, "run", "job.sql", "--parallelism", 1)
    rows = map(json.loads, read_committed_rows(directory / "output")["totals"])
    return {row["label"]: row["total"] for row in rows if row["label"] != "bid"}


@pytest.mark.parametrize("job_name", ["object-path", "archive-path"])
def test_pattern_and_metadata_keep_the_bucket(job_name, minio, monkeypatch, tmp_path):
    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    upload_events(minio, tmp_path)
    assert resume_job(tmp_path, job_name) == {f"s3://{BUCKET}/{OBJECT_KEY}": ROW_COUNT}
    run_lockstep(tmp_path, "verify", "job.sql")


def test_a_copied_parquet_file_with_a_nested_field_in_another_letter_case_resumes(tmp_path):
    totals = resume_job(tmp_path, "nested-case")
    assert totals.keys() == {"unnamed", "lamp"}  # Release 0.4.0 has read NULLs.
    assert sum(totals.values()) == ROW_COUNT
