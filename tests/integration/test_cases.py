"""Every recorded case gives Flink's output, or its kind of error, on both engines."""

import json
import re

import pytest
from lockstep_command import REFUSED_STATUS, prepare_job, read_committed_rows, run_lockstep
from recorded_cases import CASES, get_expected_status, read_expected_rows

RUN_OPTIONS = {
    "default": ["--parallelism", 1],
    "threads_3_batch_1": ["--parallelism", 3, "--batch-size", 1],
    "threads_8_batch_7": ["--parallelism", 8, "--batch-size", 7],
    "reference_operators": ["--parallelism", 3, "--batch-size", 7, "--operators", "reference"],
}


def check_case(case, directory, *arguments):
    """Runs the case with a command and its options, and returns the report if the job succeeds."""
    prepare_job(case, directory)
    if (case / "overrides.jsonl").exists():
        arguments += ("--overrides", case / "overrides.jsonl")
    expected_status = get_expected_status(case)
    result = run_lockstep(directory, *arguments, "job.sql", "--report", "report.json", expected_status=expected_status)
    if expected_status != 0:
        assert "internal error" not in result.stderr
        assert expected_status != REFUSED_STATUS or not (directory / "output").exists()
        return None
    expected_rows = read_expected_rows(case)
    assert read_committed_rows(directory / "output") == expected_rows
    report = json.loads((directory / "report.json").read_text())
    assert report["output_rows"] <= sum(map(len, expected_rows.values()))  # A CSV row may span several lines.
    return report


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_reference_matches_flink(case, tmp_path):
    report = check_case(case, tmp_path, "reference")
    outlier_file = case / "outliers.jsonl"
    if report is not None:
        expected_outliers = outlier_file.read_text().splitlines() if outlier_file.exists() else []
        assert report["outliers"] == [json.loads(line) for line in expected_outliers]


@pytest.mark.parametrize("options", RUN_OPTIONS.values(), ids=RUN_OPTIONS.keys())
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_run_matches_flink(case, options, tmp_path):
    report = check_case(case, tmp_path, "run", *options)
    if report is not None and "reference" in options:
        assert {query["mode"] for query in report["queries"]} == {"reference"}


@pytest.mark.parametrize("case", [case for case in CASES if "append_order" in case.name], ids=lambda case: case.name)
def test_nodes_agree_on_the_steps_of_append_order(case, tmp_path):
    check_case(case, tmp_path, "run", "--nodes", 3, "--parallelism", 1)


def test_a_char_sink_gives_the_rows_of_the_casts_that_flink_requires(tmp_path):
    case = next(case for case in CASES if case.name == "varchar_cast_for_char_sink")
    prepare_job(case, tmp_path)
    sql, cast_count = re.subn(r"CAST\((\w) AS CHAR\(3\)\)", r"\1", (case / "job.sql").read_text())
    assert cast_count == 2
    (tmp_path / "implicit.sql").write_text(sql)
    run_lockstep(tmp_path, "run", "implicit.sql")
    assert read_committed_rows(tmp_path / "output") == read_expected_rows(case)
