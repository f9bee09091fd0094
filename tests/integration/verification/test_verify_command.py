"""`lockstep verify` accepts correct output and finds every kind of damage."""

import json

import pytest
from background_process import RunningJob
from event_jobs import (
    RESULT_COLUMNS,
    format_count_query,
    format_event,
    verify_any_checkpoint,
    verify_job,
    wait_until_verified,
    write_event_job,
    write_partitions,
)
from kafka_jobs import FILE_SINK
from lockstep_command import REFUSED_STATUS, prepare_job, run_lockstep
from recorded_cases import CASES, get_expected_status

DIFFERENT_STATUS = 1
JOIN_CASES = [case for case in CASES if "join" in case.name and get_expected_status(case) == 0]


def write_long_job(directory, **options):
    events = [[format_event(index / 10, index % 3) for index in range(partition, 60000, 2)] for partition in range(2)]
    write_partitions(directory / "input", events)
    return write_event_job(directory, **options)


def list_output_files(directory):
    return sorted(directory.glob("output/results/part-*"))


@pytest.fixture(params=["finished", "killed"])
def job_directory(request, tmp_path):
    write_long_job(tmp_path)
    if request.param == "finished":
        run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    else:
        with RunningJob(tmp_path, "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
            job.wait_until(lambda: len(list(tmp_path.glob("output/results/_lockstep/complete-*"))) > 0, "a marker")
            job.wait_until(lambda: len(list_output_files(tmp_path)) >= 4, "four output files")
    assert "verified" in verify_job(tmp_path)
    return tmp_path


def test_missing_row_is_found(job_directory):
    path = list_output_files(job_directory)[0]
    removed_row, *rows = path.read_text().splitlines(keepends=True)
    path.write_text("".join(rows))
    assert f"missing    {removed_row}" in verify_job(job_directory, expected_status=DIFFERENT_STATUS)


def test_repeated_row_is_found(job_directory):
    path = list_output_files(job_directory)[0]
    repeated_row = path.read_text().splitlines(keepends=True)[0]
    (path.parent / "copy").write_text(repeated_row)
    assert f"unexpected {repeated_row}" in verify_job(job_directory, expected_status=DIFFERENT_STATUS)


def test_rows_beyond_the_marker_may_be_missing(tmp_path):
    with RunningJob(write_long_job(tmp_path), "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: len(list_output_files(tmp_path)) >= 2, "two output files")
        job.stop()
    list_output_files(tmp_path)[-1].unlink()
    verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
    (marker_path,) = tmp_path.glob("output/results/_lockstep/complete-*")
    marker_path.write_text(json.dumps(json.loads(marker_path.read_text()) | {"watermark": 0, "output_watermark": 0}))
    # They may be missing only while they await their publication, and a stopped job has published all.
    verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
    directory = write_long_job(tmp_path / "rolling", sink=FILE_SINK | {"sink.rolling-policy.rollover-interval": "1 h"})
    with RunningJob(directory, "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: any(directory.glob("output/results/_pending/part-*")), "a pending file")
    verify_any_checkpoint(directory)


def test_running_job_is_verified(vireo_directory, tmp_path):
    with RunningJob(prepare_job(vireo_directory, tmp_path), "--batch-size", 2, "--nodes", 2) as job:
        job.wait_until(lambda: list(tmp_path.glob("output/exchange_1s/part-*")), "output")
        wait_until_verified(tmp_path)


@pytest.mark.parametrize("case", JOIN_CASES, ids=lambda case: case.name)
def test_finished_join_is_verified(case, tmp_path):
    run_lockstep(prepare_job(case, tmp_path), "run", "job.sql", "--parallelism", 2)
    verify_job(tmp_path)


def describe_copy_sink(condition="TRUE"):
    return ("copies", "k BIGINT", FILE_SINK | {"path": "output/copies"}, f"SELECT k FROM events WHERE {condition}")


def test_sink_with_an_edited_query_makes_the_verification_incomplete(tmp_path):
    write_long_job(tmp_path, other_queries=[describe_copy_sink("k = 0")])
    with RunningJob(tmp_path, "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: list_output_files(tmp_path), "an output file")
        job.stop()
    write_event_job(tmp_path, other_queries=[describe_copy_sink("k = 1")])
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--parallelism", 2)
    report = verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
    assert "not verifiable: a query has changed" in report
    assert report.splitlines()[-1].startswith("incomplete: ")
    assert "verified: " in verify_job(tmp_path, "--sink", "results")


def test_sink_without_a_window_column_makes_a_ranged_verification_incomplete(tmp_path):
    run_lockstep(write_long_job(tmp_path, other_queries=[describe_copy_sink()]), "run", "job.sql", "--parallelism", 2)
    report = verify_job(tmp_path, "--from", "1970-01-01", expected_status=DIFFERENT_STATUS)
    assert "not verifiable: no window column" in report
    assert "1 of 2 sinks were not checked" in report
    assert "verified: " in verify_job(tmp_path, "--from", "1970-01-01", "--sink", "results")


def test_sink_without_rows_and_other_job_are_named(tmp_path):
    write_long_job(tmp_path, other_queries=[("void", RESULT_COLUMNS, {"connector": "blackhole"}, format_count_query())])
    assert "holds no job" in run_lockstep(tmp_path, "verify", "job.sql", expected_status=REFUSED_STATUS).stderr
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    assert "keeps no rows" in verify_job(tmp_path)
    verify_job(tmp_path, "--sink", "void", expected_status=REFUSED_STATUS)
    write_event_job(tmp_path)
    assert "another job" in run_lockstep(tmp_path, "verify", "job.sql", expected_status=REFUSED_STATUS).stderr
