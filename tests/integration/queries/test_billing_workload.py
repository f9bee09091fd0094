"""The billing workload is native and equals the reference, with times so short that its state expires."""

import json
import re
from pathlib import Path

import pytest
from lockstep_command import read_committed_rows, run_lockstep

WORKLOAD_DIRECTORY = Path(__file__).parents[3] / "workloads/billing"
INPUT_OPTIONS = re.compile(r"'connector' = 'filesystem', 'path' = 'input/(\w+)'")


def run_job(directory, table_options, *arguments, ttl="3 s"):
    sql = "".join((WORKLOAD_DIRECTORY / f"{name}.sql").read_text() for name in ("tables", "invoices", "reports"))
    sql = sql.replace("'1 h'", f"'{ttl}'").replace("'30' MINUTE", "'5' SECOND")
    directory.mkdir()
    (directory / "job.sql").write_text(INPUT_OPTIONS.sub(table_options, sql))
    run_lockstep(directory, *arguments, "job.sql", "--report", "report.json")
    return read_committed_rows(directory / "output"), json.loads((directory / "report.json").read_text())


def format_generator_options(order):
    return (
        r"'connector' = 'vireo-generator', 'billing-table' = '\1', 'partitions' = '4', 'scale' = '0.0005', "
        f"'duration' = '30 s', 'seed' = '5', 'scan.order' = '{order}'"
    )


@pytest.mark.parametrize("order", ["watermark", "append"])
@pytest.mark.parametrize(
    "options", [["--parallelism", 4], ["--nodes", 3, "--batch-size", 500], ["--memory-limit", "1MiB"]]
)
def test_run_matches_reference(tmp_path, order, options):
    table_options = format_generator_options(order)
    expected_rows, expected_report = run_job(tmp_path / "reference", table_options, "reference")
    rows, report = run_job(tmp_path / "run", table_options, "run", *options)
    assert expected_rows.keys() == {"invoices", "click_rates", "daily_reach"}
    assert rows == expected_rows
    assert report["late_rows"] == expected_report["late_rows"] > 0
    assert {query["mode"] for query in report["queries"]} == {"native"}
    run_lockstep(tmp_path / "run", "verify", "job.sql")


def test_files_equal_the_source_and_have_retries_after_the_ttl(tmp_path):
    arguments = ["--partitions=4", "--scale=0.0005", "--seconds=30", "--seed=5"]
    run_lockstep(tmp_path, "generate", "--billing", "--directory=.", *arguments)
    file_options = r"'connector' = 'filesystem', 'path' = '../input/\1'"
    rows, _ = run_job(tmp_path / "files", file_options, "run")
    assert rows == run_job(tmp_path / "source", format_generator_options("watermark"), "run")[0]
    assert rows != run_job(tmp_path / "no_ttl", file_options, "run", ttl="0 s")[0]
