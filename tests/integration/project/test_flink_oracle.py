"""The oracle runs a case as Flink's documentation defines it."""

import shutil
import subprocess

import pytest
from lockstep_command import PROJECT_ROOT


@pytest.mark.usefixtures("require_micromamba")
def test_a_ttl_hint_in_lower_case_expires_the_same_rows(tmp_path):
    source_directory = PROJECT_ROOT / "tests/cases/ttl_hint_right_nested_join_control"
    case = shutil.copytree(source_directory, tmp_path / "case")
    (case / "job.sql").write_text((case / "job.sql").read_text().replace("STATE_TTL", "state_ttl"))
    command = [PROJECT_ROOT / "tools/flink-oracle/run", "--check", "--repeat", "1", case]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout
