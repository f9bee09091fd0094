"""Stores of release 0.2.0 whose state has a MAP as a grouping key, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_second_release_map_casts.py
"""

import subprocess
import tarfile
import tempfile
from pathlib import Path

from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_map_casts import EVENT_COUNT, KEYS_BY_JOB, get_archive_path, write_job
from recorded_savepoints import run_until_event

STOP_EVENT_COUNT = 300


def check_job(directory, job_name):
    write_job(directory, job_name)
    run_lockstep(directory, "run", "job.sql")
    assert [int(row) for row in read_committed_rows(directory / "output")["totals"]] == [EVENT_COUNT]


def test_equal_cast_maps_form_one_group(tmp_path):
    check_job(tmp_path, "cast-map-key")


def test_equal_maps_form_one_group_across_the_upgrade(tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path("map-key")], cwd=tmp_path, check=True)
    check_job(tmp_path, "map-key")


def test_saved_keys_of_a_cast_map_are_refused_and_a_new_job_computes_their_windows(tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path("cast-map-key")], cwd=tmp_path, check=True)
    write_job(tmp_path, "cast-map-key")
    message = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "has changed" in message
    assert all(step in message for step in ["last committed window", "lockstep.window-end.after", "scan.startup.mode"])
    assert "docs/upgrading.md" in message
    assert not read_committed_rows(tmp_path / "output")
    report = run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout
    assert "'totals' is replaced" in report and "lockstep.window-end.after" in report

    sql = (tmp_path / "job.sql").read_text().replace("output/totals", "output/moved")
    (tmp_path / "moved.sql").write_text("SET 'lockstep.window-end.after' = '2025-01-01 00:00:00';" + sql)
    run_lockstep(tmp_path, "run", "moved.sql", "--store", "new-store")
    assert list(map(int, read_committed_rows(tmp_path / "output")["moved"])) == [EVENT_COUNT]


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in KEYS_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
