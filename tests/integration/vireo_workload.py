"""The Vireo workload at scale 0.002 and seed 1, for which Flink's output is recorded."""

import fcntl
import hashlib
import os
import shutil
import subprocess

from lockstep_command import PROJECT_ROOT, read_committed_rows

WORKLOAD_DIRECTORY = PROJECT_ROOT / "workloads" / "vireo"


def generate_vireo_input(directory):
    """Gives `directory` the job.sql and the input, unless another process has already done so."""
    directory.mkdir(exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "job.sql").exists():
            compiler = [os.environ.get("CXX", "c++"), "-O1", "-std=c++20", "-pthread"]
            subprocess.run([*compiler, WORKLOAD_DIRECTORY / "generate.cpp", "-o", directory / "generate"], check=True)
            subprocess.run([directory / "generate", directory, "0.002", "90", "1"], check=True)
            shutil.copy(WORKLOAD_DIRECTORY / "job.sql", directory)
    return directory


def check_vireo_output(output_directory):
    """Asserts that every sink has Flink's rows."""
    digest_lines = (WORKLOAD_DIRECTORY / "flink-digests.txt").read_text().splitlines()
    expected = {sink: (int(count), digest) for sink, count, digest in map(str.split, digest_lines) if int(count) > 0}
    actual = {
        sink: (len(rows), hashlib.sha256(b"".join(row + b"\n" for row in rows)).hexdigest())
        for sink, rows in read_committed_rows(output_directory).items()
    }
    assert actual == expected
