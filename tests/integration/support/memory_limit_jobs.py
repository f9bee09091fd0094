"""Runs jobs under a memory limit and an operating system limit."""

import json
import os
import subprocess

from lockstep_command import BINARY

MEMORY_LIMIT = 128 << 20
MAX_RESIDENT_BYTES = MEMORY_LIMIT * 5 // 4


def run_with_resource_limit(directory, resource_option, *options, memory_limit=MEMORY_LIMIT):
    """The kernel refuses to give the job more. Mappings count in full, so stacks are small and freed pages unmapped."""
    command = ["prlimit", f"--stack={512 << 10}", "--core=0", resource_option, BINARY, "run", "job.sql", *options]
    command += [f"--memory-limit={memory_limit}", "--parallelism=2", "--report=report.json"]
    variables = {"MALLOC_CONF": "retain:false"}
    return subprocess.run(
        command,
        cwd=directory,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=600,
        restore_signals=False,
    )


def run_capped_job(directory, *options):
    """RLIMIT_DATA caps the heap. The kernel's high-water mark of RSS also covers mapped files. Returns the report."""
    result = run_with_resource_limit(directory, f"--data={MAX_RESIDENT_BYTES}", "--checkpoint-interval=2s", *options)
    assert result.returncode == 0, result.stderr
    report = json.loads((directory / "report.json").read_text())
    assert report["peak_rss_bytes"] <= MAX_RESIDENT_BYTES
    return report


def compress_zstd(content):
    """A frame of raw blocks with a window of 2 MiB, the size that the zstd program uses by default."""
    blocks = [content[start : start + (128 << 10)] for start in range(0, len(content), 128 << 10)]
    body = b"".join((len(block) << 3).to_bytes(3, "little") + block for block in blocks)
    return bytes.fromhex("28b52ffd0058") + body + bytes.fromhex("010000")
