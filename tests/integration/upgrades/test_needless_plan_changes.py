"""Stores of release 0.2.0 with queries whose rows no fix has changed, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_needless_plan_changes.py
"""

import tarfile
import tempfile
from pathlib import Path

import pytest
from lockstep_command import read_committed_rows, run_lockstep
from recorded_identities import EVENT_COUNT, STOP_EVENT_COUNT, WINDOWS, get_archive_path, write_job
from recorded_savepoints import run_until_event

DEDUPLICATION = (
    f"SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {{}}, id ORDER BY t) AS n FROM {WINDOWS}) WHERE n = 1"
)
# Each query emits every id once.
QUERIES_BY_JOB = {
    "plain-bound": DEDUPLICATION.format("window_start"),
    "cast-bound": DEDUPLICATION.format("CAST(window_start AS TIMESTAMP(3))"),
    "nullif-of-keys": (
        f"SELECT NULLIF(id, -1) + 0 * COUNT(*) FROM {WINDOWS} "
        "GROUP BY window_start, window_end, id, id = -1, ROLLUP (ms) HAVING GROUPING(ms) = 1"
    ),
    "conjunction-of-keys": (
        f"SELECT IF(id >= 0 AND id <> -2 AND id <> -3, id, -1) + 0 * COUNT(*) FROM {WINDOWS} "
        "GROUP BY window_start, window_end, id, id >= 0 AND id <> -2, ROLLUP (ms) HAVING GROUPING(ms) = 1"
    ),
    "remainder-of-key": (
        f"SELECT id / 2 * 2 + id % 2 + 0 * COUNT(*) FROM {WINDOWS} "
        "GROUP BY window_start, window_end, id, MOD(id, 2), ROLLUP (ms) HAVING GROUPING(ms) = 1"
    ),
}


def write_query(directory, job_name):
    write_job(directory, "plain-equality")
    declarations = (directory / "job.sql").read_text().partition("INSERT INTO")[0]
    (directory / "job.sql").write_text(f"{declarations}INSERT INTO pairs {QUERIES_BY_JOB[job_name]}")


@pytest.mark.parametrize("job_name", QUERIES_BY_JOB)
def test_unchanged_query_resumes(job_name, tmp_path):
    with tarfile.open(get_archive_path(job_name)) as archive:
        archive.extractall(tmp_path)
    write_query(tmp_path, job_name)
    run_lockstep(tmp_path, "run", "job.sql")
    assert sorted(map(int, read_committed_rows(tmp_path / "output")["pairs"])) == list(range(EVENT_COUNT))


def record_archive(job_name, directory):
    write_query(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in QUERIES_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
