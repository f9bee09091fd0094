"""A stored query that would be refused needs its rewrite or a setting.

This program recorded the store of release 0.3.0, and then its continuation by release 0.4.0:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_stored_refused_queries.py
"""

import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from cluster_client import start_cluster, wait_for_nodes
from event_jobs import verify_job
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import (
    HOP,
    QUERIES,
    SAVEPOINT_DIRECTORY,
    STOP_EVENT_COUNT,
    confirm_options,
    format_aggregate,
    format_job,
    run_until_event,
    write_input,
)
from recorded_upgrades import get_archive_path

ARCHIVE_PATH = get_archive_path("0.3.0", "refused-queries")
CONTINUED_ARCHIVE_PATH = get_archive_path("0.4.0", "refused-queries")
MINI_BATCH = "SET 'table.exec.mini-batch.enabled' = 'true';\n"
CONSTANT_FILTER = " FILTER (WHERE window_end = window_end)"
STORED_QUERIES = {
    "deduplication": QUERIES["deduplication"],
    "filtered": format_aggregate(HOP, f"COUNT(*){CONSTANT_FILTER}, MAX(score), MAX(name)"),
}
KEEP_SETTING = "SET 'lockstep.upgrade.keep-refused-queries' = 'true';\n"
REWRITTEN_QUERIES = {name: query.replace(CONSTANT_FILTER, "") for name, query in STORED_QUERIES.items()}
WARNING = "continues, but a new or edited one would be refused at line"


def write_job(directory, queries=STORED_QUERIES, settings=MINI_BATCH + KEEP_SETTING):
    (directory / "job.sql").write_text(settings + format_job(queries, queries=queries))


def extract_store(directory, archive_path=ARCHIVE_PATH):
    subprocess.run(["tar", "--extract", "--file", archive_path], cwd=directory, check=True)
    write_input(directory)


def compute_rewritten_rows(directory):
    """The aggregates of the job do not depend on the order of their rows."""
    directory.mkdir()
    write_input(directory)
    write_job(directory, REWRITTEN_QUERIES, "")
    run_lockstep(directory, "reference", "job.sql")
    return read_committed_rows(directory / "output")


@pytest.mark.parametrize("command", [["explain"], ["reference"], ["run"], ["run", "--dry-run"]], ids=" ".join)
def test_a_new_job_is_refused_with_line_and_column(command, tmp_path):
    write_job(tmp_path)
    error = run_lockstep(tmp_path, *command, "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "job.sql:1:5: with 'table.exec.mini-batch.enabled' = 'true'" in error


def test_stored_queries_are_refused_and_their_rewrites_lose_no_window(tmp_path):
    extract_store(tmp_path, CONTINUED_ARCHIVE_PATH)
    rows = read_committed_rows(tmp_path / "output")
    for options in (["--dry-run"], [], ["--allow-changes"], ["--store", "restored", "--from-savepoint", "savepoint"]):
        error = run_lockstep(tmp_path, "run", "job.sql", *options, expected_status=REFUSED_STATUS).stderr
        assert "job.sql:1:5: with 'table.exec.mini-batch.enabled' = 'true'" in error
    assert read_committed_rows(tmp_path / "output") == rows
    run_lockstep(tmp_path, "audit", "job.sql")
    write_job(tmp_path, REWRITTEN_QUERIES, "")
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--open-windows", "finish")
    assert read_committed_rows(tmp_path / "output") == compute_rewritten_rows(tmp_path / "rewritten")


def test_the_rewrite_of_a_query_without_a_stored_plan_is_told_to_resume_first(tmp_path):
    extract_store(tmp_path)
    write_job(tmp_path, REWRITTEN_QUERIES, "")
    arguments = ["run", "job.sql", "--allow-changes", "--open-windows", "finish"]
    assert "resume and stop it" in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr


def test_stored_queries_keep_their_state_and_are_reported(tmp_path):
    extract_store(tmp_path)
    write_job(tmp_path)
    for options in (["--dry-run"], ["--parallelism", 3]):
        log = run_lockstep(tmp_path, "run", "job.sql", *options).stderr
        assert f"'deduplication' (and 1 more) {WARNING} 1, column 5" in log
        assert f"'filtered' {WARNING}" in log
        assert "remove the condition" in log
    rows = read_committed_rows(tmp_path / "output")
    assert rows == compute_rewritten_rows(tmp_path / "rewritten")
    verify_job(tmp_path)
    run_lockstep(tmp_path, "audit", "job.sql")
    run_lockstep(tmp_path, "reference", "job.sql", "--store", ".lockstep", "--output-directory", "replayed")
    assert read_committed_rows(tmp_path / "replayed") == rows


@pytest.mark.parametrize(
    "changed_queries",
    [{"filtered": STORED_QUERIES["filtered"] + " HAVING MAX(score) > 0"}, {"duplicate": STORED_QUERIES["filtered"]}],
    ids=["edited", "added"],
)
def test_a_changed_query_is_refused(changed_queries, tmp_path):
    extract_store(tmp_path)
    write_job(tmp_path, STORED_QUERIES | changed_queries, KEEP_SETTING)
    error = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS).stderr
    assert "this condition on a window bound is constant" in error


def test_other_changes_keep_a_stored_query(tmp_path):
    extract_store(tmp_path)
    write_job(tmp_path, STORED_QUERIES | {"added": QUERIES["tumble_combined"]}, KEEP_SETTING)
    log = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes").stderr
    assert f"'filtered' {WARNING}" in log
    assert "mini-batch" not in log
    rows = read_committed_rows(tmp_path / "output")
    assert rows.pop("added")
    assert rows == compute_rewritten_rows(tmp_path / "rewritten")


def test_a_cluster_admits_the_queries_only_with_their_savepoint(tmp_path):
    extract_store(tmp_path)
    write_job(tmp_path)
    shutil.rmtree(tmp_path / ".lockstep")
    with start_cluster(tmp_path, 2):
        wait_for_nodes(tmp_path, 2)
        assert "job.sql:1:5:" in run_lockstep(tmp_path, "submit", "job.sql", expected_status=REFUSED_STATUS).stderr
        assert WARNING in run_lockstep(tmp_path, "submit", "job.sql", "--from-savepoint", "savepoint", "--wait").stderr
    assert read_committed_rows(tmp_path / "output") == compute_rewritten_rows(tmp_path / "rewritten")


@pytest.mark.parametrize("release", ["version-1", "release-0.2.0"])
def test_queries_of_earlier_releases_count_as_stored(release, tmp_path):
    extract_store(tmp_path, SAVEPOINT_DIRECTORY / f"{release}-native.tar.xz")
    confirm_options(tmp_path)
    (tmp_path / "job.sql").write_text(MINI_BATCH + KEEP_SETTING + (tmp_path / "job.sql").read_text())
    assert WARNING in run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stderr


def record_archive(directory):
    is_continued = ARCHIVE_PATH.exists()
    if is_continued:
        extract_store(directory)
        shutil.rmtree(directory / "savepoint")
    else:
        write_input(directory)
        write_job(directory, settings=MINI_BATCH)
    run_until_event(directory, STOP_EVENT_COUNT)
    run_lockstep(directory, "savepoint", "create", "savepoint")
    with tarfile.open(CONTINUED_ARCHIVE_PATH if is_continued else ARCHIVE_PATH, "x:xz") as archive:
        for name in ["job.sql", ".lockstep", "savepoint", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
