"""Release 0.4.0 has stored these cases before their first record, with other rows than Flink's. This recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_stored_rewrites.py
"""

import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from lockstep_command import BINARY, PROJECT_ROOT, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_cases import read_expected_rows
from recorded_upgrades import get_archive_path

ARCHIVE_PATH = get_archive_path("0.4.0", "rewrites")
LAG = "LAG(ts) OVER (PARTITION BY k ORDER BY ts)"
CAST_COLUMNS = "SELECT id, k, CAST(ts AS TIMESTAMP(3)) AS ts FROM"
# The replacements that make each case a query that finds the stored state. The sessions have none.
REWRITES = {
    "cases/ttl_hint_right_nested_join": {"/*+ STATE_TTL('p' = '5 s', 'r' = '5 s') */": ""},
    "cases/session_null_test_on_bound": {},
    "updating_cases/rank_range_from_zero": {"BETWEEN 0 AND 1": "= 1"},
    "refused_cases/unused_row_number_window": {"TABLE numbered_bids": "(SELECT ts FROM numbered_bids)"},
    "refused_cases/removed_left_window_join_unique_side": {
        "w.window_end;": "w.window_end WHERE w.k IS NULL OR w.k = b.k;"
    },
    "refused_cases/lag_of_event_time_join": {LAG: f"CAST({LAG} AS TIMESTAMP(3))"},
    "refused_cases/mixed_union_interval_join": {"SELECT * FROM bids": f"{CAST_COLUMNS} bids"},
    "refused_cases/mixed_union_keep_last": {"SELECT * FROM updates": f"{CAST_COLUMNS} updates"},
    "refused_cases/group_by_primary_key": {"(3), PRIMARY KEY (currency) NOT ENFORCED": "(3)"},
    "refused_cases/two_phase_hop_sum": {"'TWO_PHASE'": "'ONE_PHASE'"},
    "refused_cases/join_ttl_absorbed_condition": {
        "results (": "results (x INT, other_n BIGINT, ",
        "*/ ": "*/ a.x, b.n, ",
    },
    "refused_cases/join_ttl_ifnull": {"IFNULL(b.y, a.x)": "b.y"},
}


def extract_case(path, directory):
    name = Path(path).name
    subprocess.run(
        ["tar", "--extract", "--file", ARCHIVE_PATH, "--strip-components=1", name], cwd=directory, check=True
    )


@pytest.mark.parametrize("path", REWRITES)
def test_a_stored_query_is_refused(path, tmp_path):
    extract_case(path, tmp_path)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "cannot continue as it is" in error


def test_stored_sessions_can_keep_their_plan_or_get_the_rows_of_flink(tmp_path):
    path = "cases/session_null_test_on_bound"
    extract_case(path, tmp_path)
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(f"SET 'lockstep.upgrade.keep-refused-queries' = 'true';\n{sql}")
    assert "No query with saved state would change" in run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout
    (tmp_path / "job.sql").write_text(sql.replace("WHERE window_end IS NOT NULL", ""))
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--open-windows", "discard")
    assert read_committed_rows(tmp_path / "output") == read_expected_rows(PROJECT_ROOT / "tests" / path)


@pytest.mark.parametrize("path", [path for path, rewrite in REWRITES.items() if rewrite])
def test_the_rewrite_of_a_stored_query_keeps_its_state(path, tmp_path):
    extract_case(path, tmp_path)
    sql = (tmp_path / "job.sql").read_text()
    for text, replacement in REWRITES[path].items():
        assert text in sql
        sql = sql.replace(text, replacement)
    (tmp_path / "job.sql").write_text(sql)
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--dry-run")
    assert "No query with saved state would change" in result.stdout or "its state is kept" in result.stdout
    assert "stored query" not in result.stderr
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")


def store_case(path, directory):
    """Stops the job at its start. Returns False if it has no checkpoint, or has read a record."""
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(PROJECT_ROOT / "tests" / path, directory, ignore=shutil.ignore_patterns("expected"))
    command = [BINARY, "run", "job.sql", "--parallelism=1", "--checkpoint-interval=1ms", "--log-level=info"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as job:
        next(line for line in job.stderr if "starting attempt" in line)
        job.terminate()
        return "Stopped at checkpoint 1: 0 input events" in job.stderr.read()


def record_archive(directory):
    with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
        for path in REWRITES:
            name = Path(path).name
            assert any(store_case(path, directory / name) for _ in range(100)), f"{name} did not stop at its start"
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
