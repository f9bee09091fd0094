"""Programs that only some suites need."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from server_process import TOOLS_DIRECTORY


def require_program(name):
    """Returns the program's path. If it is missing, skips the test, or fails it in CI."""
    path = shutil.which(name)
    if path is None:
        report_problem = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        report_problem(f"{name} is not installed")
    return path


def install_conda_program(package, program):
    """Returns the path of `program` in the conda-forge package, which is installed once into the cache directory."""
    require_program("micromamba")
    command = [TOOLS_DIRECTORY / "install_conda_package.sh", package, package, f"bin/{program}"]
    return Path(subprocess.check_output(command, text=True).strip())
