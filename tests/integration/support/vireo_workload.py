"""The Vireo workload at scale 0.002 and seed 1, for which Flink's output is recorded."""

import fcntl
import hashlib
import shutil

from lockstep_command import PROJECT_ROOT, read_committed_rows, run_lockstep

WORKLOAD_DIRECTORY = PROJECT_ROOT / "workloads" / "vireo"


def generate_vireo_input(directory):
    """Gives `directory` the job.sql and the input, unless another process has already done so."""
    directory.mkdir(exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "job.sql").exists():
            run_lockstep(directory, "generate", "--directory=.", "--scale=0.002", "--seconds=90", "--seed=1")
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
