"""Bursts, timestamp outliers, dropped records and backfills, with input from files."""

import json
import os
import signal
import subprocess

import pytest
from background_process import RunningJob
from event_jobs import (
    FILE_SOURCE,
    RESULT_COLUMNS,
    UNION_QUERY,
    YEAR_9999_SECONDS,
    ObservedJob,
    count_committed_events,
    format_count_query,
    format_event,
    list_audit_records,
    read_audit,
    verify_any_checkpoint,
    verify_job,
    write_event_job,
    write_partitions,
    write_two_table_job,
)
from kafka_jobs import FILE_SINK, read_file_rows
from lockstep_command import run_lockstep

SLOW_OPTIONS = ("--batch-size", 1, "--checkpoint-interval", "10ms")


def finish_job(directory, *options):
    """Returns the report."""
    run_lockstep(directory, "run", "job.sql", "--parallelism", 2, "--report", "report.json", *options)
    verify_job(directory)
    return json.loads((directory / "report.json").read_text())


def test_checkpoints_continue_during_a_burst_into_a_blocked_sink(tmp_path):
    group_count = 200000
    write_partitions(tmp_path / "input", [[format_event(0, key) for key in range(group_count)]])
    write_event_job(tmp_path, other_queries=[("blocked", RESULT_COLUMNS, {"connector": "print"}, format_count_query())])
    # The memory limit makes the steps of firing small. Nothing reads the pipe, so the print sink blocks.
    options = ("--checkpoint-interval", "1ms", "--memory-limit", "4MiB")
    with RunningJob(tmp_path, *options, stdout=subprocess.PIPE) as job:
        job.wait_until(lambda: list(tmp_path.glob("output/results/part-*")), "the first rows")
        checkpoint_count = job.count_checkpoints()
        job.wait_until(
            lambda: job.count_checkpoints() > checkpoint_count or len(read_file_rows(tmp_path)) == group_count,
            "another checkpoint",
        )
    verify_any_checkpoint(tmp_path)
    finish_job(tmp_path, "--nodes", 2)
    assert sorted(row["k"] for row in read_file_rows(tmp_path)) == list(range(group_count))


@pytest.mark.parametrize(
    ("interval_seconds", "jumps"),
    [
        pytest.param(0.01, {0: 7200, 100: 55, 200: 7200, 300: YEAR_9999_SECONDS, 301: 55, 9995: YEAR_9999_SECONDS}),
        pytest.param(20, {0: YEAR_9999_SECONDS, 200: 7200, 300: YEAR_9999_SECONDS, 9998: YEAR_9999_SECONDS}),
    ],
    ids=["dense", "sparse"],
)
def test_outliers_harm_no_other_record(interval_seconds, jumps, tmp_path):
    partitions = [[format_event(index * interval_seconds) for index in range(10000)] for _ in range(3)]
    for offset, jump_seconds in jumps.items():
        partitions[1][offset] = format_event(offset * interval_seconds + jump_seconds)
    write_partitions(tmp_path / "input", partitions)
    # Nothing reads the pipe, so the job cannot finish before its status has the outlier.
    blocked = ("blocked", RESULT_COLUMNS, {"connector": "print"}, "SELECT t, k, k, score FROM events")
    write_event_job(tmp_path, other_queries=[blocked])
    with ObservedJob(tmp_path, *SLOW_OPTIONS, "--nodes", 2, stdout=subprocess.PIPE) as job:
        job.wait_for_outlier(1, 0)
    verify_any_checkpoint(tmp_path)
    assert finish_job(tmp_path)["late_rows"] == 0
    assert count_committed_events(tmp_path) == 30000
    assert list_audit_records(tmp_path) == [("outlier", 1, offset) for offset in jumps]


@pytest.mark.parametrize("operators", ["native", "reference"])
def test_dropped_records_are_listed_once_after_a_node_is_killed(operators, tmp_path):
    partitions = [[format_event(100 + index / 10, index % 5) for index in range(12000)] for _ in range(3)]
    expected_records = []
    for partition, lines in enumerate(partitions):
        for offset in range(1000 + partition, len(lines), 500):
            # One second into the current minute, which only the window of 10 s has closed; or before any window.
            minute_start = (100 + offset / 10) // 60 * 60
            is_minute_open = 100 + offset / 10 - minute_start > 15
            lines[offset] = format_event(minute_start + 1 if is_minute_open else 0, offset)
            lines[offset + 7] = '{"k": 1, "t": '
            expected_records += [
                ("late", partition, offset, ["results"] if is_minute_open else ["minutes", "results"]),
                ("malformed", partition, offset + 7, ["minutes", "results"]),
            ]
    write_partitions(tmp_path / "input", partitions)
    minutes = ("minutes", RESULT_COLUMNS, FILE_SINK | {"path": "output/minutes"}, format_count_query(60))
    write_event_job(tmp_path, FILE_SOURCE | {"json.ignore-parse-errors": "true"}, other_queries=[minutes])

    with ObservedJob(tmp_path, *SLOW_OPTIONS, "--nodes", 3, "--operators", operators) as job:
        job.wait_for_status(lambda status: status["late_rows"] > 0, "a late record")
        os.kill(job.list_child_ids()[0], signal.SIGKILL)
        job.wait_until(lambda: "on 2 node(s)" in job.read_log(), "a new attempt")
    assert finish_job(tmp_path, "--operators", operators)["recovery_count"] > 0

    records = read_audit(tmp_path, "--records")
    assert [(row["kind"], row["partition"], row["offset"], row["sinks"]) for row in records] == expected_records
    totals = read_audit(tmp_path, "--json")
    assert [(row["read"], row["accepted"], row["late"], row["malformed"]) for row in totals] == [
        (12000, 12000 - 44, 22, 22)
    ] * 3
    assert count_committed_events(tmp_path) == sum(row["accepted"] for row in totals)


def test_memory_of_a_backfill_is_independent_of_the_backlog(tmp_path):
    """Event time passes 100 times slower in partition 0, so the others would fill memory with open windows."""
    reports = []
    for hour_count in (3, 24):
        directory = tmp_path / str(hour_count)
        event_count = hour_count * 36000
        partitions = [[format_event(index / 10, index % 3) for index in range(event_count)]]
        partitions += [[format_event(index / 10, index) for index in range(0, event_count, 100)]] * 15
        write_partitions(directory / "input", partitions)
        reports.append(finish_job(write_event_job(directory), "--batch-size", 4096))
        assert count_committed_events(directory) == sum(map(len, partitions))
    assert reports[1]["peak_open_groups"] <= 2 * reports[0]["peak_open_groups"]
    assert reports[1]["peak_rss_bytes"] <= reports[0]["peak_rss_bytes"] + (32 << 20)


def test_outlier_rule_covers_a_single_partition_in_a_union(tmp_path):
    write_partitions(tmp_path / "input", [map(format_event, [*range(30), 7200, *range(30, 100)])])
    write_partitions(tmp_path / "other", [map(format_event, range(100))])
    other_source = FILE_SOURCE | {"path": "other"}
    write_two_table_job(tmp_path, FILE_SOURCE, other_source, {"results": UNION_QUERY})
    run_lockstep(tmp_path, "run", "job.sql")
    assert count_committed_events(tmp_path) == 201
    verify_job(tmp_path)
