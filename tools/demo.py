"""Runs Vireo's 40 queries on three local nodes, kills one, and compares the output with the reference's."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

JOB_PATH = Path(__file__).resolve().parents[1] / "workloads" / "vireo" / "job.sql"
SCALE = 0.005
NODE_COUNT = 3


def run_and_kill_one_node(binary: Path, directory: Path) -> None:
    command = [str(binary), "run", "job.sql", f"--nodes={NODE_COUNT}", "--parallelism=1", "--report=report.json"]
    command += ["--checkpoint-interval=100ms", "--log-level=debug"]
    node_process_ids: list[int] = []
    log_lines = []
    has_killed_node = False
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        for line in process.stderr:
            log_lines.append(line)
            if match := re.search(r"\(process (\d+)\) listens", line):
                node_process_ids.append(int(match[1]))
            elif match := re.search(r"starting attempt \d+ (on .*)", line):
                print(f"   running {match[1]}")
            elif "saved checkpoint" in line and not has_killed_node:
                os.kill(node_process_ids[0], signal.SIGKILL)
                has_killed_node = True
                print(f"   killed the node in process {node_process_ids[0]} with SIGKILL")
    if process.returncode != 0:
        sys.exit("".join(log_lines))


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    event_count = report["input_events"]
    print(
        f"   {event_count:,} bids gave {report['output_rows']:,} rows, with {report['checkpoint_count']} checkpoints "
        f"and {report['recovery_count']} recovery\n"
        f"   {report['cpu_seconds']:.2f} CPU-seconds on all nodes, {report['cpu_seconds'] / event_count * 1e6:.2f} per "
        "million bids, including start-up and recovery ('make bench' measures the steady state)"
    )


def run_demo(binary: Path, directory: Path) -> int:
    print("1. Generating 90 seconds of bids in 256 partitions", flush=True)
    generate_command = [str(binary), "generate", "--directory=.", f"--scale={SCALE}", "--seconds=90"]
    subprocess.run(generate_command, cwd=directory, check=True, capture_output=True)
    shutil.copy(JOB_PATH, directory)

    print(f"2. Running 40 queries on {NODE_COUNT} nodes", flush=True)
    run_and_kill_one_node(binary, directory)
    print_report(directory / "report.json")

    print("3. Running the reference engine, one record at a time", flush=True)
    subprocess.run([binary, "reference", "job.sql", "--output-directory=expected"], cwd=directory, check=True)

    print("4. Comparing every row", flush=True)
    return subprocess.run([binary, "diff", "expected", "output"], cwd=directory).returncode


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="lockstep-demo-") as name:
        sys.exit(run_demo(Path(sys.argv[1]).resolve(), Path(name)))
