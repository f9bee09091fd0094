"""Every recorded case gives Flink's output, or its kind of error, on both engines."""

import json
import re

import pytest
from case_variants import check_case
from lockstep_command import prepare_job, read_committed_rows, run_lockstep
from recorded_cases import CASES, read_expected_rows

RUN_OPTIONS = {
    "default": ["--parallelism", 1],
    "threads_3_batch_1": ["--parallelism", 3, "--batch-size", 1],
    "threads_8_batch_7": ["--parallelism", 8, "--batch-size", 7],
    "reference_operators": ["--parallelism", 3, "--batch-size", 7, "--operators", "reference"],
}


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
