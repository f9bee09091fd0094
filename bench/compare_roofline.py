#!/usr/bin/env python3
"""Profiles Vireo on Lockstep with perf, and prints each stage's CPU time beside that of roofline_probe."""

import argparse
import re
import secrets
import shutil
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from engines import run_lockstep
from workload_definitions import PROJECT_DIRECTORY, WORKLOADS, InputOptions

# A sample belongs to the first stage whose pattern its symbol has.
STAGE_PATTERNS = {
    "read": r"_copy_to_iter|rep_movs|copy_user|filemap_(get_read|read)|xas?_load|ext4_file_read|FileReader",
    "encode": r"Encoder|lockstep::Write(Unsigned|Decimal|TimeOfDay)|TimestampWriter|dragonbox|FloatingPoint<",
    "decode": r"Json|ScalarReader|FindLineFeeds|LineSplitter|RecordDecoder|RecordTile|TableDecoder",
    "order": r"ConcatenateSlices|SortByWatermark|PartitionBuffer|ChunkSelection|AssembleRows",
    "lookup": r"KeyTable|KeyCodec|EncodeShortStrings|HashKeys|HashLongString",
    "aggregate": r"Accumulator|Slice|Session|Window|Rank|Record|Group|Combiner|Aggregate|Timer|FindMaxWatermark",
    "expressions": r"Kernel|Bind[A-Z]|ColumnProgram|SelectRows|TakeRows|LocalTimes",
    "other kernel": r"^\[k\]",
    "copies, allocator, other": r"",
}
# The probe's measurements that bound each stage. It does one lookup for each of Vireo's three main keys.
PROBE_NAMES = {
    "read": ["read"],
    "decode": ["decode"],
    "order": ["order"],
    "lookup": ["bidder_lookup", "item_lookup", "user_lookup"],
}


def profile_stages(binary: Path, directory: Path, thread_count: int) -> Counter[str]:
    """Returns the number of samples in each stage."""
    for name in ("output", ".lockstep"):
        shutil.rmtree(directory / name)
    options = ["--checkpoint-interval=10s", f"--parallelism={thread_count}"]
    record = ["perf", "record", "--output=perf.data", "--quiet", "--event=cpu-clock", "--freq=2999", "--"]
    subprocess.run([*record, binary, "run", "job.sql", *options], cwd=directory, check=True, capture_output=True)
    report = ["perf", "report", "--input=perf.data", "--stdio", "--sort=symbol", "--fields=sample,symbol"]
    text = subprocess.check_output(report, cwd=directory, text=True, stderr=subprocess.DEVNULL)
    sample_counts: Counter[str] = Counter()
    for count, symbol in re.findall(r"(?m)^ +(\d+) +(\[.\] .*)", text):
        stage = next(stage for stage, pattern in STAGE_PATTERNS.items() if re.search(pattern, symbol))
        sample_counts[stage] += int(count)
    return sample_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default=PROJECT_DIRECTORY / "build")
    parser.add_argument("--parallelism", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=90, help="length of the input in event time, at scale 0.1")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6) + 2)
    arguments = parser.parse_args()
    binary = arguments.build_directory.resolve() / "lockstep"
    with tempfile.TemporaryDirectory(prefix="lockstep-roofline-") as name:
        directory = Path(name)
        WORKLOADS["vireo"].write_input(directory, InputOptions(binary, 0.1, arguments.seconds, arguments.seed))
        (directory / "job.sql").write_text(WORKLOADS["vireo"].job_sql)
        subprocess.run(["sync", "--file-system", directory], check=True)
        probe_text = subprocess.check_output([binary.with_name("roofline_probe"), directory / "input/bid"], text=True)
        run = run_lockstep(binary, directory, arguments.parallelism)
        sample_counts = profile_stages(binary, directory, arguments.parallelism)
    probe_times = {name: float(time) for name, time in map(str.split, probe_text.splitlines())}
    total_time = run.cpu_seconds * 1e9 / run.event_count
    print(f"stage | ns per event | probe | ratio\nall | {total_time:.0f}")
    for stage in STAGE_PATTERNS:
        time = total_time * sample_counts[stage] / sample_counts.total()
        limit = sum(probe_times[name] for name in PROBE_NAMES.get(stage, []))
        print(f"{stage} | {time:.0f}" + (f" | {limit:.0f} | {time / limit:.1f}" if limit else ""))
    print(f"one accumulator update in the probe: {probe_times['update']} ns")


if __name__ == "__main__":
    main()
