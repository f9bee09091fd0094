"""The benchmark's workloads. To add one, write a function that fills a directory and list it in WORKLOADS."""

import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class InputOptions:
    """Selects the size and the content of a workload's input."""

    binary: Path
    scale: float
    seconds: int
    seed: int


def prepare_vireo(directory: Path, options: InputOptions) -> None:
    """Writes Vireo's 40 queries to directory/job.sql and its bids to directory/input."""
    shutil.copy(PROJECT_DIRECTORY / "workloads/vireo/job.sql", directory)
    arguments = [f"--scale={options.scale}", f"--seconds={options.seconds}", f"--seed={options.seed}"]
    subprocess.run([options.binary, "generate", f"--directory={directory}", *arguments], check=True)


# Each function writes job.sql, which reads input/TABLE and writes output/SINK, and that input.
WORKLOADS: dict[str, Callable[[Path, InputOptions], None]] = {"vireo": prepare_vireo}
