"""State beyond --memory-limit spills: resident memory stays within 25% of the limit, and no row changes."""

import json
import re
import time
from pathlib import Path

import pytest
from background_process import RunningJob
from event_jobs import verify_job
from large_state_jobs import QUERIES, format_large_state_job
from lockstep_command import FAILED_STATUS, run_lockstep

MEMORY_LIMIT = 128 << 20
MAX_RESIDENT_BYTES = MEMORY_LIMIT * 5 // 4
KEY_SIZE = 250
INDIVISIBLE_QUERIES = ["interval_join"]
# A reference operator keeps the distinct values of a group together.
REFERENCE_QUERIES = ["tumble", "hop", "session", "distinct_by_key", "top_n", "deduplication", "window_join"]


def read_peak_resident_bytes(process_id):
    """Returns the kernel's high-water mark, or 0 once the process has exited."""
    match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) << 10 if match else 0


def run_capped_job(directory, *options):
    """Kills the job and fails as soon as it has exceeded the cap. Returns the report."""
    options = ("--memory-limit", MEMORY_LIMIT, "--checkpoint-interval", "500ms", "--report", "report.json", *options)
    with RunningJob(directory, *options) as job:
        while job.process.poll() is None:
            assert read_peak_resident_bytes(job.process.pid) <= MAX_RESIDENT_BYTES
            time.sleep(0.01)
        job.wait_for_exit(0)
    report = json.loads((directory / "report.json").read_text())
    assert report["peak_rss_bytes"] <= MAX_RESIDENT_BYTES
    return report


@pytest.mark.parametrize(
    ("name", "operators", "event_count"),
    [(name, "native", 450000) for name in QUERIES if name not in INDIVISIBLE_QUERIES]
    + [(name, "reference", 200000) for name in REFERENCE_QUERIES],
)
def test_operator_spills_within_the_limit(name, operators, event_count, tmp_path):
    (tmp_path / "job.sql").write_text(format_large_state_job(name, event_count, KEY_SIZE))
    assert run_capped_job(tmp_path, "--operators", operators)["spilled_bytes"] > 0
    verify_job(tmp_path)


@pytest.mark.parametrize("name", INDIVISIBLE_QUERIES)
def test_indivisible_state_fails_and_resumes_with_a_higher_limit(name, tmp_path):
    (tmp_path / "job.sql").write_text(format_large_state_job(name, 400000, 200))
    options = ("run", "job.sql", "--parallelism", 2, "--checkpoint-interval", "100ms", "--memory-limit")
    assert "raise --memory-limit" in run_lockstep(tmp_path, *options, "64MiB", expected_status=FAILED_STATUS).stderr
    run_lockstep(tmp_path, *options, "1GiB")
    verify_job(tmp_path)
