"""Short seeded runs of the differential fuzzers."""

import os
import subprocess
import sys

import pytest
from lockstep_command import PROJECT_ROOT


def run_fuzzer(link, job_count, worker_count, directory):
    """Returns the fuzzer's counts by name."""
    options = [f"--jobs={job_count}", f"--workers={worker_count}", f"--failure-directory={directory}"]
    command = [sys.executable, "-m", "tools.fuzz", link, "--first-seed=0", "--shrink-timeout=10", *options]
    result = subprocess.run(command, cwd=PROJECT_ROOT, capture_output=True, text=True, timeout=1200)
    assert result.returncode == 0, result.stdout + result.stderr
    rows = [line.split(maxsplit=1) for line in result.stdout.splitlines() if line.startswith(" ")]
    # These jobs are small, so only a defect of the reference exceeds a limit.
    assert link == "flink" or not any("over a limit" in name and int(count) for count, name in rows), result.stdout
    return {name: int(count) for count, name in rows}


def test_native_operators_match_the_reference(tmp_path):
    counts = run_fuzzer("native", 200, 2, tmp_path)
    assert counts["jobs that emit rows"] >= 0.9 * counts["jobs"]
    assert counts["jobs that share state"] > 0
    assert counts["jobs in append order"] >= 0.4 * counts["jobs"]
    assert counts["native queries"] > counts["reference queries"] > 0


def test_simulated_cluster_matches_the_reference(tmp_path):
    counts = run_fuzzer("simulation", 60, 2, tmp_path)
    assert counts["recoveries"] > 0


@pytest.mark.usefixtures("require_micromamba")
def test_reference_matches_flink(tmp_path):
    counts = run_fuzzer("flink", 60, 1, tmp_path)
    assert counts["jobs that emit rows"] >= 45


@pytest.mark.parametrize(("signal_name", "expected_text"), [("XFSZ", "0 differences"), ("SEGV", "1 differences")])
def test_a_limit_of_the_fuzzer_is_no_crash(signal_name, expected_text, tmp_path):
    engine = tmp_path / "engine"
    engine.write_text(f"#!/bin/sh\nulimit -c 0\nkill -{signal_name} $$\n")
    engine.chmod(0o755)
    options = ["--jobs=1", "--workers=1", "--first-seed=0", "--shrink-timeout=0", f"--failure-directory={tmp_path}"]
    result = subprocess.run(
        [sys.executable, "-m", "tools.fuzz", "native", *options],
        cwd=PROJECT_ROOT,
        env={**os.environ, "LOCKSTEP_BINARY": str(engine)},
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert expected_text in result.stdout, result.stdout + result.stderr


def run_life_cycle_fuzzer(directory, *options):
    """Returns the fuzzer's report."""
    options = (*options, "--workers=6", f"--failure-directory={directory}")
    command = [sys.executable, "-m", "tools.lifecycle_fuzz", *options]
    environment = os.environ | {"PYTHONPATH": "tools/servers"}
    result = subprocess.run(command, cwd=PROJECT_ROOT, env=environment, capture_output=True, text=True, timeout=1200)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.usefixtures("require_micromamba")
def test_life_cycles_lose_and_repeat_no_row(tmp_path):
    report = run_life_cycle_fuzzer(tmp_path, "--sequences=24", "--profiles=basic")
    for count_name in ("edit accepted: logic", "edit refused", "restore accepted", "restore refused", "rows checked"):
        assert count_name in report


@pytest.mark.usefixtures("require_micromamba")
def test_life_cycles_with_spilled_state_and_avro_sinks_lose_no_row(tmp_path):
    report = run_life_cycle_fuzzer(tmp_path, "--sequences=24", "--profiles", "spill", "avro")
    for count_name in ("edit accepted: query order", "edit accepted: codec", "edit accepted: destination"):
        assert count_name in report
