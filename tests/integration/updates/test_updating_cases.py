"""The cases under tests/updating_cases leave Flink's tables on both engines."""

import pytest
from lockstep_command import PROJECT_ROOT, prepare_job, run_lockstep
from recorded_cases import read_expected_rows

CASES = sorted((PROJECT_ROOT / "tests" / "updating_cases").iterdir())
COMMANDS = {
    "reference": ["reference"],
    "default": ["run", "--parallelism", 1],
    "checkpoints": ["run", "--parallelism", 3, "--batch-size", 7, "--checkpoint-interval", "1ms"],
    "spilling": ["run", "--parallelism", 3, "--batch-size", 7, "--memory-limit", "1KiB"],
    "reference_operators": ["run", "--parallelism", 3, "--batch-size", 7, "--operators", "reference"],
}


@pytest.mark.parametrize("command", COMMANDS.values(), ids=COMMANDS.keys())
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_the_last_printed_rows_are_flinks_table(case, command, tmp_path):
    tables = {}
    for line in run_lockstep(prepare_job(case, tmp_path), *command, "job.sql").stdout.splitlines():
        sink, row = line.split("> ", 1)
        tables.setdefault(sink, {})[row.partition('"value_')[0]] = row.encode()
    assert {sink: sorted(rows.values()) for sink, rows in tables.items()} == read_expected_rows(case)
