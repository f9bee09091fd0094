"""Runs a command that may hang or exhaust the machine's memory."""

import re
import time
from pathlib import Path

from background_process import BackgroundProcess

STALL_TIMEOUT_SECONDS = 20


def read_peak_resident_bytes(process_id):
    """Returns 0 for a child process that has exited and has not been waited for."""
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) << 10 if match else 0


def run_bounded(
    directory, *arguments, max_resident_bytes=1 << 30, expected_statuses=(0,), timeout_seconds=STALL_TIMEOUT_SECONDS
):
    """Kills the process and fails once its RSS exceeds `max_resident_bytes`, or after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    with BackgroundProcess(directory, *arguments) as command:
        while command.process.poll() is None:
            peak_resident_bytes = read_peak_resident_bytes(command.process.pid)
            assert peak_resident_bytes <= max_resident_bytes, f"RSS of {peak_resident_bytes >> 20} MiB"
            assert time.monotonic() < deadline, f"{arguments} did not end within {timeout_seconds} s"
            time.sleep(0.01)
        assert command.process.returncode in expected_statuses, command.read_log()
