"""All 40 sinks of the Vireo workload have the row count and digest of Flink's output."""

import json

import pytest
from lockstep_command import prepare_job, run_lockstep
from vireo_workload import check_vireo_output

COMMANDS = {
    "reference": ["reference", "--parallelism", 2],
    "reference_operators": ["run", "--operators", "reference"],
    "threads_1": ["run", "--parallelism", 1],
    "threads_3_batch_7": ["run", "--parallelism", 3, "--batch-size", 7],
    "threads_8": ["run", "--parallelism", 8],
    "threads_1_batch_1": ["run", "--parallelism", 1, "--batch-size", 1],
    "nodes_3": ["run", "--nodes", 3, "--parallelism", 1],
    "nodes_3_threads_8": ["run", "--nodes", 3, "--parallelism", 8],
    "nodes_3_batch_7": ["run", "--nodes", 3, "--parallelism", 3, "--batch-size", 7],
}


@pytest.mark.parametrize("command", COMMANDS.values(), ids=COMMANDS.keys())
def test_output_matches_flink(command, vireo_directory, tmp_path):
    prepare_job(vireo_directory, tmp_path)
    run_lockstep(tmp_path, *command, "job.sql", "--report", "report.json")
    check_vireo_output(tmp_path / "output")
    modes = [query["mode"] for query in json.loads((tmp_path / "report.json").read_text())["queries"]]
    assert modes == ["reference" if "reference" in command else "native"] * 40
