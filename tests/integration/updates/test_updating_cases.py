"""The cases under tests/updating_cases leave Flink's tables on both engines."""

import pytest
from case_variants import check_updating_case
from lockstep_command import PROJECT_ROOT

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
    check_updating_case(case, tmp_path, *command)
